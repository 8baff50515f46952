# N97. In a move, work that needs answers by name crawls, and is then dropped

**Found by** a tester, on real nodes with no fault. The figures here are from the test, on three simulated nodes.

**How it showed.** A process gave one job at a time to a callee, which answered by the process's name after 10 ms. It was drained with 100 jobs, which is about a second of work. It ended as `UNFINISHED` with 12 done.

**Cause.** Each answer waited for the successor until all senders were let in. The checks that lead to that only ever grew slower, so each job soon took 4 to 7 s.

**Fix.** None yet. It is open.

**Test.** `FinishingWorkTest#workThatNeedsAnswersByNameIsFinished` is expected to fail.
