# T897. A limit from a lost epoch withholds a replay

**Open.** The loss is signalled, and history has the messages.

**Found by** a model's test of the fixes of [T645](T645-an-unknown-position-is-not-replayed-from-before-a-restore.md) and [T767](T767-a-second-restore-sends-a-subscriber-back.md), on real nodes.

**How it showed.** A subscriber's `notBefore` was from an epoch that began after a backup. That backup was restored, and later a newer one. The subscriber resumed among the messages from between the two restores, and got a `Gap` in place of the rest of them.

**Cause.** `Cursor` reads an ended epoch only if the topic's list of epochs shows that it is not before the limit's. A lost epoch is in no list, and epochs are random numbers.

**Fix.** None has been tried. To replay regardless could show messages from before the limit. It needs epochs that can be ordered without the list.

**Test.** `RestoredTopicTest#aLimitFromAnEpochThatARestoreLostWithholdsNothingOfLaterOnes`, marked as known.
