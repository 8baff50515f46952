# N97. In a move, work that needs answers by name crawls, and is then dropped

**Mended** by [the design of addressing](../addressing.md). Between tries all senders are let in, so a process that ever catches up is moved with nothing lost (`FinishingWorkTest`). One that never does, and needs answers by name, cannot be: that is a stated limit. The rest of this page tells of the code before that.

**Found by** a model review, on real nodes with no fault. The figures here are from the test, on three simulated nodes.

**How it showed.** A process gave one job at a time to a callee, which answered by the process's name after 10 ms. It was drained with 100 jobs, which is about a second of work. It ended as `UNFINISHED` with 12 done.

**Cause.** Each answer waited for the successor until all senders were let in. The checks that lead to that only ever grew slower, so each job soon took 4 to 7 s.

**Fix.** If the work gets further just after all senders have been let in, and at no other time, it is taken to need their messages (`NeedForMail`). All are then let in as soon as it is stuck again, and after three such signs they may go on sending for 300 ms each time.
That also brings new work. So such a process earns [more time](N94-a-long-backlog-is-cut-off.md) only while its work shrinks. The 100 jobs now take some 2 s.

**Test.** `FinishingWorkTest#workThatNeedsAnswersByNameIsFinished`, whose first three cases failed without the fix. The fourth has 40 new jobs a second. `#workThatNeedsAnswersAndOnlyGrowsEarnsNoTime` checks the bound.

**What failed on the way.** An earlier attempt that only gave more time did not cure this. Without the 300 ms, the process did some 13 jobs a second, which a modest stream would outrun.

**What is left.** A process whose new jobs keep it busy for over half of the time may never finish, since they cannot be told from the answers, and each answer waits for the next check. It ends as `UNFINISHED`.
The need is also missed if the work shrinks only over 25 ms after an answer, as when a slow save follows each. Such a job then takes up to 7 s, and some 20 s after the first stop timeout.
`FinishingWorkTest#soIsWorkWithSlowAnswersBesideAStreamOfJobs` and `#soIsWorkThatSavesEachAnswer` show the two as known bugs. No further cure was tried.

**Cost.** While it lasts, the senders' nodes are recalled several times a second.

**Review.** On real nodes, twelve such processes with 100 jobs in hand, and new ones for a fifth or a half of their time, lost 11,468 jobs at a SIGTERM without the fix, and none with it. With new jobs for three quarters of their time, four of six still ended as `UNFINISHED`, and 620 jobs were lost.
In the simulator, of ten loads with five jobs in hand, nine ended so without the fix and three with it. Those three kept the process busy for 60 to 80% of the time, with answers that took 200 ms or more.
A kill, a stop, a close, a crash or a cut came at eight moments each, spread over the 300 ms for which senders are not recalled. In those 72 runs the drain ended unless its node had crashed, no job was begun twice or out of order, and where jobs were lost a monitor fired with a reason other than `MOVED`.

**Still open.** `FinishingWorkTest#workThatNeedsAnswersAndGrowsForAWhileIsFinished` is marked. For 40 s, jobs come twice as fast as they are done. The drained run ends as `UNFINISHED`, with 72 of 405 done. The other 333 were lost, and now [go to its successor](../inherited-mail.md), which does them all (`#itsJobsAreAllDoneAlthoughItIsCutShort`). What stays lost is what the old run knew of the job in hand. That lives in its fields, and a callback is a closure over them, so neither can be sent.

**Also open.** An entity with a long poll, or with one chain of callbacks, uses its whole stop timeout at each move, and then loses that work ([N96](N96-postponed-work-is-cut-off.md)).
