# R8. A large fan-out never reaches most receivers while handlers make blocking calls

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

**How it showed.** Beside 2,000 jobs that make calls, 9,400 of 10,000 receivers had had no turn after 10 s.

**Cause.** A worker took a batch of a fan-out at its 127th task, and each call replaced the worker by one that counted from 0.

**Fix.** The shares of [R1](R1-busy-processes-starve-mail-from-outside.md) belong to the seat, and pass to each successor. The turns that a batch wakes count against the fan-outs' share (`FanOuts`), since the batch itself takes no time.
A receiver that dozes at the end of fan-outs is now woken once its mailbox fills, like one that waits for recovery.

**Test.** `FairTurnsTest#aLargeFanOutReachesEverybodyBesideJobsThatMakeCalls` and `#aLargeFanOutReachesEverybodyBesideJobsThatWorkInSlices`, and `WorkClassesTest#norIsOneThatFillsUpAtTheEndOfLargeFanOuts`.

**What failed on the way.** The second test first had turns so short that the old code passed it, in 9 s of the 10 allowed.

**Cost.** Not measured, apart from what R1 says.

**Review.** Fan-outs beside calls were part of the stress run of [R1](R1-busy-processes-starve-mail-from-outside.md), and every receiver had its turn.
