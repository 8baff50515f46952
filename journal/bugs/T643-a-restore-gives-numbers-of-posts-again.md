# T643. A restore gives numbers of posts again

**Found by** a model's test of restores on real nodes, at `3cbd999b`.

**How it showed.** Three posts after a restore had the numbers of three that were accepted after the backup. `Numbering.FROM_TIME_OF_DAY` says that offsets rise from one epoch to the next.

**Cause.** A new epoch always began at the log's last offset.

**Fix.** Each epoch has a shift, which readers see added to its stored offsets. A real leap in the log lost: seats could not tell it from a gap to repair, and a read across it would wait for all of them.

**Test.** `RestoredTopicTest#numbersByTheTimeOfDayAreNotGivenAgain`. That class runs with both numberings.

**Cost.** A page of history ends where offsets leap. The shift is part of format 8.
