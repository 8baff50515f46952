# N956. The warning of an end comes too late for a slow link

**Found by** CI, in seed 84 of the simulator's `node`.

**How it showed.** A process ended with a look-up open. Its link to a watcher lost and delayed packets, and was cut 2.3 s later. The monitor had not fired after 5 s.

**Cause.** An ended process warns its watchers' nodes, so that they keep its deadline while its last sends wait. It did so after 1.75 s, which allows for a cut of a quick link. But a stream may take 4.5 s to deliver something or end.

**Fix.** It warns after 300 ms.

**Test.** `TimingTest#aStreamDeliversTheWarningOfAnEndOrEndsInTime` checks the sum. No story shows it, and the seed runs differently with the fix.

**Cost.** One more frame for each such watcher if the last sends wait over 300 ms.
