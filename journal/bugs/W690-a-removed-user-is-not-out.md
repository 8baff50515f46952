# W690. A removed user goes on reading and posting

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** After a removal's 204 the user got new posts, live and through history, and its own posts were accepted. It took a paused node, a partial cut, or only a client that stopped reading.

**Cause.** Each session judged by its own list of rooms, and a removal waited for none of them. A session also stored the span of its own `leave` from that list, which gave a removed user the right to read up to the room's present head.

**Fix.** A session goes by its list only under its node's lease, and only if no end of that membership has been heard of since the list was checked (`Trust`). A leave or a removal is answered once every node has heard of it or has lost its lease. Only the user's process stores a span, for a membership that stands. See [the end of a membership](../the-end-of-a-membership.md).

**Test.** `StalledMemberTest`, `RightsTest` and `LeasesModelTest`.

**Cost.** See [the end of a membership](../the-end-of-a-membership.md).
