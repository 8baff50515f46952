# W1010. A second stay without an end passes for one that was told

**Found by** a model's reading of what [W880](W880-a-leave-before-the-news-of-the-join.md) leaves.

**How it showed.** Only in a test. A client had left a room. Unseen by it, the user joined again before the next post, and that stay ended while the room's head could not be had. The client got neither its posts nor a gap.

**Cause.** A span without an end reaches only to its start. The client's `left` position was that very start, so the search took the span for told.

**Fix.** If the room has an earlier span, only a position beyond the start shows that the client was told.

**Test.** `StayBetweenListsTest#oneWithoutAnEndThatBeganWhereTheClientHadLeftGetsAGap`.

**Cost.** The gap does not move the client's position either. So it gets that gap and its `left` at each search, until it has read further in the room. Pruning does not end that; see [W1151](W1151-a-pruned-stay-hides-one-without-an-end.md).
