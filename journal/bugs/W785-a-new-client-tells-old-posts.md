# W785. A new JavaScript client tells old posts as new

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** Its first connection ended between `signed_in` and a room's `live`. It then told all kept posts since the user's join.

**Cause.** The next sign-in had `positions` without that room, which then begins at the join.

**Fix.** **Open.** One attempt had the client tell nothing of such a room before its `live`. A model's attempt to break that showed that it also dropped all that was posted while the client was away, with no gap. That is worse, so it was undone. Only the server can tell where the client began.

**Test.** `client.test.js`, marked `todo`.
