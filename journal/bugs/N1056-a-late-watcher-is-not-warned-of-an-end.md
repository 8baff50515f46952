# N1056. A watcher that comes late is not warned of an end

**Found by** the suite, in seed 30 of the simulator's `node`.

**How it showed.** A call went to a process that had ended, and whose last sends were waiting. A cut followed 2.6 s later, and the call had not failed after 5 s.

**Cause.** The warning of [N956](N956-the-warning-of-an-end-comes-too-late.md) went only to those that watched 300 ms after the end.

**Fix.** A remote monitor, call or link that arrives after the warning gets one at once.

**Test.** `OrderStoriesTest#aWatcherThatComesDuringThatWaitIsToldWithinFiveSecondsToo` failed without the fix.

**Cost.** One more field in each process.
