# R2732. A short pause just after a process's end makes its signals late

**Found by** seed 24 of the simulator's `node` scenario in the suite, after other changes had shifted its timing.

**How it showed.** A process ended while its last sends waited for a name. Its node was paused for 2.1 s from 0.15 s later, which ended no stream. A monitor had not fired 5 s after the end.

**Cause.** The outbox's wait of 3.5 s was two timers, and the second was set when the first had run. So a pause that put off the first was added to the whole.

**Fix.** The second counts from the process's end, as that of an unconfirmed end does already.

**Test.** `OrderStoriesTest#soItIsThoughItsNodeIsPausedJustAfterTheEnd`.

**Cost.** Such a pause now takes time from the last sends, as a later one did already. Their loss is signalled.
