# T767. After a second restore a subscriber with a limit is sent back to it

**Found by** a model's test of the fix of T635, on real nodes. The cause is in that fix; `3cbd999b` was not tried.

**How it showed.** A subscriber joined after m01. The cluster was restored, the subscriber read up to m11, and the cluster was restored again. `From.after(m11).notBefore(m01)` then gave a `Gap`, m02, m03, a `Gap`, m10, m11 and the rest, in both of two runs. Nothing from before the limit came, and nothing was missing. Plain restarts do not show it.

**Cause.** By reading: `Cursor.leaveEndedEpoch` cannot tell whether an ended epoch is before or after its limit's, and skips to the limit.

**Fix.** A page of an ended epoch lists the log's epochs in order. The reader takes it if its limit's epoch is that one or an earlier one. Otherwise it asks again from its limit, or goes to the present epoch if the limit's is unknown.

**Test.** `RestoredTopicTest#aSubscriberWhoseLimitIsInAnEarlierEpochGetsNothingTwice` failed before.

**Cost.** `Update.Page` has one more component.
