# N98. In a move, work whose callee asks back, offers or tracks its answer is dropped

**Found by** a model review, on real nodes with no fault. The figures here are from the test, on three simulated nodes.

**How it showed.** As in [N97](N97-work-that-needs-answers-by-name-is-cut-off.md), but the callee asked the process by name before it replied, or answered with `offer` or `sendTracked`. Each time 12 of 100 jobs were done.

**Cause.** That of N97. The cases with callbacks or a stop hook of 8 s are on the pages of [N94](N94-a-long-backlog-is-cut-off.md), [N95](N95-senders-keep-a-busy-process-from-catching-up.md) and [N96](N96-postponed-work-is-cut-off.md).

**Fix.** That of N97. Besides, a process no longer begins to hold messages back while its request to stop is withdrawn (`RemainingWork.holdsBack`).

**Test.** `FinishingWorkTest#soIsWorkWhoseCalleeAsksBackOrOffersOrTracks`, whose three cases failed without the fix. They now also have 40 new jobs a second.

**What failed on the way.** With N97's fix alone, the process itself held the callee's question back until the next request to stop, and did four jobs a second.
A first form of the second change let a message set free those that were held already. That upset the count of the mailbox, which then dropped messages. No test of the module showed it, but 10 of 77 seeds of the simulator did. `GracefulStopTest#messagesThatAreHeldBackAtAWithdrawalAreAllHandledInOrder` has that case.

**What is left.** That of N97.

**Cost.** That of N97.

**Review.** All three cases failed with the fixes taken out. By reading, a message is let through only while none is held, so it overtakes nothing. These three ways of answering were not run on real nodes.
The case in `GracefulStopTest` passed with the faulty first form too, since its last message found the process idle. It now also has the process send one to itself, and fails with that form. A second reader found it at least as strict as before: it keeps every step, and expects the same events and one more.
