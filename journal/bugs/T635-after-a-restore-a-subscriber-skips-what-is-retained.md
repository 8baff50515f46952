# T635. After a restore a subscriber skips what is retained

**Found by** a model's test of restores on real nodes, at `3cbd999b`.

**How it showed.** A subscriber resumed after the third of ten messages. It got a `Gap` and none of the other seven.

**Cause.** The owner never replayed below the start of its epoch.

**Fix.** The owner serves the rest of an ended epoch under that epoch's positions, and the `Gap` comes where the epoch changes. Such a page is marked. A reader whose limit is in another epoch does not take it, and asks again from its limit, since the position may be forged.

**Test.** `RestoredTopicTest#aSubscriberGetsTheRestOfEachEpochButNothingUpToItsLimit`.

**Cost.** After a change of epoch each relay of a durable topic fetches once. Replaying under the new epoch's positions lost: a reader could not have told what lies before its limit.
