# T897. A limit from a lost epoch withholds a replay

The replay cannot be given, and a subscriber was always told so. But `history` with that limit left the same messages out in silence, or with `FROM_TIME_OF_DAY` trusted the clocks.

**Found by** a model's test of the fixes of [T645](T645-an-unknown-position-is-not-replayed-from-before-a-restore.md) and [T767](T767-a-second-restore-sends-a-subscriber-back.md), on real nodes.

**How it showed.** A subscriber's `notBefore` was from an epoch that began after a backup. That backup was restored, and later a newer one. The subscriber resumed among the messages from between the two restores, and got a `Gap` in place of the rest of them.

**Cause.** `Cursor` reads an ended epoch only if the topic's list of epochs shows that it is not before the limit's. A lost epoch is in no list, nor is one of an abandoned log or from over 16 epochs ago, and epochs are random numbers.

**No fix without clocks.** Take two stories that begin with a backup of the empty topic.

1. The reader joins in epoch L. The backup is restored, and `b` and `c` are published in epoch E. That is backed up and restored.
2. `b` and `c` are published in epoch E, and that is backed up. The empty backup is restored, and the reader joins in epoch L. The newer backup is restored.

Both leave the same disks, with no trace of L, and the same request. In the first, `c` is owed. In the second it is from before the join, and `notBefore` forbids it. Whatever answers the first rightly answers the second wrongly, so the product withholds. `RestoredTopicTest#suchALimitWithholdsWhatWasPublishedBeforeItAndRestoredAfterIt` is the second story.

| Considered | Why it lost |
| --- | --- |
| Compare the offsets | `history` did that, and gave `c` in the second story ([T1020](T1020-history-shows-what-a-second-restore-brought-back.md)) |
| Put the time of day into an epoch's id | Built and dropped: see below |
| Note in the log each unknown epoch that a reader names | It helps only if that reader came before the second backup, and makes a read write. Not built |

**The attempt with clocks.** An epoch's id was its ballot's millisecond followed by 20 random bits. If the limit's epoch was in no list, `Cursor` read every ended epoch with a higher id. The marked test then passed, and so did the second story. But it gave messages from before the limit in two cases:

- In the second story with the clocks an hour ahead while E began, the reader got `c`.
- With a limit whose epoch is no such time, as in every position stored so far, the reader can get all ended epochs. `#aSubscriberGetsTheRestOfEachEpochButNothingUpToItsLimit` failed so.

A mark in the id could mend the second case, but not the first. To show a message that `notBefore` forbids is worse than a gap that is told.

**Fix of the silence.** The last page that may be given says `more`, and the next request fails with `HistoryWithheldException`. The branch that compared offsets by the time of day is gone. The chat turns that failure into an empty page with `lost`, since `unavailable` would have its clients retry for ever.

A restore from copies of different ages can also leave a hole inside an epoch, which `history` paged over in silence. That explains the "13 torn values" of [a pass](../passes-after-3cbd999b.md). The page below such a hole is now marked `lost`.

**Test.** `RestoredTopicTest#aLimitFromAnEpochThatARestoreLostWithholdsNothingInSilence` replaces the marked test, which demanded the replay. `#historyGoesOnBelowWhatTheCopiesOfTheHomesAreTooOldFor` checks the mark, and `RestoredHistoryTest` the chat.

**Cost.** One more read for the last page, only under such a limit.

**Still open.** What is left is a known issue, and `RestoredTopicTest#norDoesItWithholdWhatLaterEpochsHave` is marked for it.
The case `retention/lost-limit` shows it on real nodes.
