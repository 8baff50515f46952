# W694. A client is told nothing of a room that its user joined and left while it was away

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** A client came back with its positions, and got no post, gap or `left` of that room.

**Cause.** The session looked only at rooms for which the client brought a position.

**Fix.** `UnseenMemberships` reads the user's spans for a client that brings `positions` and `left`. Nothing in a sign-in said when the client began, so `signed_in` has a `time`, which the client may send back as `since`. The JavaScript client does.

**Test.** `RightsTest`.

**Cost.** One agreed read for each such sign-in, as recovery work. A room without a position waits for it, for a second at most. A client that sends no `since` gets, once, the kept posts of rooms that its user left before it began. One that sends no `left` is told nothing, since it would get them at every sign-in.
