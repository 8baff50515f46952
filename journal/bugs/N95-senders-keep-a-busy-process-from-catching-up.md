# N95. Waiting senders are let in again and again, so a busy process never finishes

**Found by** a tester, on real nodes with no fault. The figures here are from the test, on three simulated nodes.

**How it showed.** A process with 10 s of work was drained while jobs of 100 ms came every 80 ms. It was killed with a full mailbox. One that only started a callback of 8 s for each message, two a second, ended as `UNFINISHED` too.

**Cause.** All waiting senders were let in at least every 7 s, so that their messages would not expire, and also whenever the process seemed stuck. Each time they brought new work.

**Fix.** None yet. It is open.

**Test.** `FinishingWorkTest#sendersDoNotKeepABusyProcessFromCatchingUp` is expected to fail.
