# T767. After a second restore a subscriber with a limit is sent back to it (open)

**Found by** a model's test of the fix of T635, on real nodes. The cause is in that fix; `3cbd999b` was not tried.

**How it showed.** A subscriber joined after m01. The cluster was restored, the subscriber read up to m11, and the cluster was restored again. `From.after(m11).notBefore(m01)` then gave a `Gap`, m02, m03, a `Gap`, m10, m11 and the rest, in both of two runs. Nothing from before the limit came, and nothing was missing. Plain restarts do not show it.

**Cause.** By reading: `Cursor.leaveEndedEpoch` cannot tell whether an ended epoch is before or after its limit's, and skips to the limit.

**Options.** None was tried. The owner's `Tip` knows the order of the epochs, and could tell the reader.

**Test.** `RestoredTopicTest#aSubscriberWhoseLimitIsInAnEarlierEpochGetsNothingTwice`.
