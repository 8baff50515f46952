# T35. A complete list counts subscribers with the same local name as one

**Found by** a model review of the fix of [T33](T33-a-complete-list-counts-a-mover-twice.md), on real nodes.

**How it showed.** Each of three nodes had a subscriber with the local name `cache`. Every list said `total=1`, and that it was complete. It took no fault.

**Cause.** The fix of T33 took a name that two nodes give for one process that has moved. But a local name is unique only on its node.

**Fix.** If a name is in two answers, a last round asks which nodes still have it. It counts on each of those, or once if none has.

**Test.** `ListingInARecoveryTest#thoseWithTheSameLocalNameOnSeveralNodesAreAllCounted` and `#alsoBesideOneWhoMoves` failed before.

**What failed on the way.** At first one that had moved on to a third node by the last round was counted nowhere. A model review found that by reading, and `#oneWhoMovesTwiceDuringASurveyIsCountedOnceToo` showed it.

**Cost.** One more round trip to each node if a name repeats. Not measured.
