# W872. A missed stay whose end is not known is not told

**Found by** a model's reading of the code, while it fixed W765.

**How it showed.** While a client was away, its user joined a room and left it without the room's head. The client was told nothing, though there may have been posts.

**Cause.** Such a span ends where it begins, so the search took it for empty.

**Fix.** It yields a lost `gap` and `left`, unless the client's `left` shows that it has been told.

**Test.** `UnseenMembershipsTest#aStayWhoseEndIsNotKnownGetsOneGap`.

**Cost.** The gap may stand for no post.
