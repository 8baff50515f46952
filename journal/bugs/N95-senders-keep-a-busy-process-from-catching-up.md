# N95. Waiting senders are let in again and again, so a busy process never finishes

**Found by** a model review, on real nodes with no fault. The figures here are from the test, on three simulated nodes.

**How it showed.** A process with 10 s of work was drained while jobs of 100 ms came every 80 ms. It was killed with a full mailbox. One that only started a callback of 8 s for each message, two a second, ended as `UNFINISHED` too.

**Cause.** All waiting senders were let in at least every 7 s, so that their messages would not expire, and also whenever the process seemed stuck. Each time they brought new work.

**Fix.** Senders are turned away, which gives their messages their time anew, while the process is working off its mailbox and is in no `receive`. So they are once a whole stop timeout has passed, as long as it has made a step within half of one.
Those by a registered name are then not let in either. Monitors, and senders that hold others up, are let in as before. The time for catching up comes from the fix of [N94](N94-a-long-backlog-is-cut-off.md).

**Test.** `FinishingWorkTest#sendersDoNotKeepABusyProcessFromCatchingUp`, whose four cases failed without the fix.

**What failed on the way.** A test that a new monitor of the name outlasts such a move. A monitor waits only [4 s](../../docs/names.md#sending), and senders are answered every 4 to 7 s, as they were before.

**What is left.** By reading, senders that always hold others up are still let in each time, and can outrun the process until its ten stop timeouts are over.

**Cost.** A process with postponed work or callbacks takes new work for its first 30 s, as before, so such a move is slow. After that, a message that its work needs can wait some 20 s.

**Review.** On real nodes, six processes got jobs faster than they did them, and their node got a SIGTERM. Without the fix three were killed, and 421 jobs were lost. With it all were moved within 5 s, and none was lost.
Six that began a callback of 8 s twice a second were moved after 35 to 38 s, with no loss. With the fix of [N88](N88-a-monitor-runs-out-during-a-long-onidle.md), each of 16 new monitors of the kept name outlasted a simulated move of two minutes.
