# N97. In a move, work that needs answers by name crawls, and is then dropped

**Found by** a tester, on real nodes with no fault. The figures here are from the test, on three simulated nodes.

**How it showed.** A process gave one job at a time to a callee, which answered by the process's name after 10 ms. It was drained with 100 jobs, which is about a second of work. It ended as `UNFINISHED` with 12 done.

**Cause.** Each answer waited for the successor until all senders were let in. The checks that lead to that only ever grew slower, so each job soon took 4 to 7 s.

**Fix.** If the work gets further just after all senders have been let in, and at no other time, it is taken to need their messages (`NeedForMail`). All are then let in as soon as it is stuck again, and after three such signs they may go on sending for 300 ms each time.
That also brings new work. So such a process earns [more time](N94-a-long-backlog-is-cut-off.md) only while its work shrinks. The 100 jobs now take some 2 s.

**Test.** `FinishingWorkTest#workThatNeedsAnswersByNameIsFinished`, whose first three cases failed without the fix. The fourth has 40 new jobs a second. `#workThatNeedsAnswersAndOnlyGrowsEarnsNoTime` checks the bound. The fix has not been run on real nodes.

**What failed on the way.** An earlier attempt that only gave more time did not cure this. Without the 300 ms, the process did some 13 jobs a second, which a modest stream would outrun.

**What is left.** By reading, a process that gets new jobs about as fast as it can do them never finishes, since they cannot be told from the answers. It ends as `UNFINISHED`.
The need is also missed if the work shrinks only over 25 ms after an answer, as when a slow save follows each. Such a job then takes up to 7 s, and some 20 s after the first stop timeout.

**Cost.** While it lasts, the senders' nodes are recalled several times a second.
