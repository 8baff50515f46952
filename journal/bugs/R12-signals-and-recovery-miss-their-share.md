# R12. Signals and recovery do not get their share beside long turns

**How it showed.** Beside turns of 6 ms, one second of signals took 2.7 s where 1.4 are due, and one second of recovery took 10 s where 2 are due.

**Cause.** A worker looked at the share only after every fourth task, and could save up only 2 ms, however long those four had taken.

**Fix.** The rule of [R1](R1-busy-processes-starve-mail-from-outside.md). All the time for which deferred tasks have really waited is made good, and nothing is saved while none waits.

**Test.** `SharesOfTimeTest`, where the two now take 1.45 s and 2.05 s, and `SharesTest`.

**What failed on the way.** Nothing.

**Cost.** Beside long turns, live work now gets only the half, or the eighth, that the documents always gave it. Otherwise not measured.
