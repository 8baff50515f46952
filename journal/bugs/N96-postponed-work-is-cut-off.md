# N96. A move drops postponed work that is going on

**Found by** a tester, on real nodes with no fault. The figures here are from the test, on three simulated nodes.

**How it showed.** A process did one job at a time, and postponed the others. It was drained with 600 jobs of 100 ms, and ended as `UNFINISHED` with 299 done. Of eight jobs of 8 s it did three.

**Cause.** As for [N94](N94-a-long-backlog-is-cut-off.md), the stop timeout ran however well the process got on.

**Fix.** None yet. It is open.

**Test.** `FinishingWorkTest#postponedWorkIsFinishedHoweverSlowly` is expected to fail.
