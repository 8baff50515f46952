# W765. A client is told nothing of a room that its user was added to and removed from while it was away

**Found by** a model's test of the fix of W694, on real nodes.

**How it showed.** The server API added a user to a room, a post was made, and the API removed the user. A client that then resumed got no post, `gap` or `left` in 6 s, in both of two runs. The protocol promises a lost `gap` and `left`. If the user leaves by itself, the post and `left` come.

**Cause.** `UnseenMemberships` skipped a span that ended with a removal.

**Fix.** Such a span yields a lost `gap` and `left`, as it does for a room that the client brings a position for.

**Test.** `UnseenRemovalTest#itGetsAGapAndLeftIfTheUserWasRemoved`.

**Cost.** None.
