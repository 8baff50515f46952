# W1200. A join or a leave is never answered

**Found by** a model's run of `four-of-thirty`, on the new [records](../one-record-for-each-user.md). It was in no release.

**How it showed.** The log was saturated, and 4,349 changes got no answer at all, not even `unconfirmed`.

**Cause.** `ChangeQueue` takes a place back after 3 s, and did so by completing the caller's future. The rewritten `Change` took that future for "I have been answered". If its own timer was handled a moment later, it said nothing, and held up every later change of that room.

**Fix.** The queue times a copy of the future.

**Test.** `ChangeQueueTest#aChangeThatNeverEndsLosesItsPlaceAndNothingElse`.

**Cost.** None.
