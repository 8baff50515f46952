# N94. A move kills a process that steadily works off a long backlog

**Found by** a tester, on real nodes with no fault. The figures here are from the test, on three simulated nodes.

**How it showed.** A process was drained with 600 messages of 100 ms in its mailbox. It was killed after 35 s, with 350 done. With 290 such messages and a stop hook of 8 s, it was killed in the hook. A watcher was told, and the guide said so, but the messages were lost with no fault.

**Cause.** The stop timeout ran from the beginning of the move, however well the process got on.

**Fix.** None yet. It is open.

**Test.** `FinishingWorkTest#aLongBacklogIsWorkedOff` is expected to fail.
