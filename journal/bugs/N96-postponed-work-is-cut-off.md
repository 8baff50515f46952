# N96. A move drops postponed work that is going on

**Found by** a model review, on real nodes with no fault. The figures here are from the test, on three simulated nodes.

**How it showed.** A process did one job at a time, and postponed the others. It was drained with 600 jobs of 100 ms, and ended as `UNFINISHED` with 299 done. Of eight jobs of 8 s it did three.

**Cause.** As for [N94](N94-a-long-backlog-is-cut-off.md), the stop timeout ran however well the process got on.

**Fix.** That of N94. A handler that leaves fewer postponed messages and callbacks than there were is a step. A callback that never ends must not live on the steps of other work, so the process has only one and a half stop timeouts with its least work left.

**Test.** `FinishingWorkTest#postponedWorkIsFinishedHoweverSlowly`, whose three cases failed without the fix, and `#otherWorkDoesNotEarnMuchForACallbackThatNeverEnds`.
`MovingTest#workThatOutlastsTheLimitIsSignalledAndTheProcessStillMoves` had expected the loss of the second of two jobs of 25 s. That job now takes 35 s there, and the old case is one of the three.

**What failed on the way.** Nothing.

**What is left.** A callback that only starts the next is no step, since a long poll looks the same. So one such chain still has one stop timeout.

**Cost.** That of N94. A process that is in a long poll and has other work beside it is moved later, after 45 s or more instead of 30 s.

**Review.** On real nodes, twelve processes with postponed jobs and a stream of new ones were moved 45 or 64 s after a SIGTERM, with no job lost, repeated or out of order.
The changed case of `MovingTest` has the same assertions as before, and passes with and without the fix.
