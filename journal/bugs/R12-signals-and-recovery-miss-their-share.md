# R12. Signals and recovery do not get their share beside long turns

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

**How it showed.** Beside turns of 6 ms, one second of signals took 2.7 s where 1.4 are due, and one second of recovery took 10 s where 2 are due.

**Cause.** A worker looked at the share only after every fourth task, and could save up only 2 ms, however long those four had taken.

**Fix.** The rule of [R1](R1-busy-processes-starve-mail-from-outside.md). All the time for which deferred tasks have really waited is made good, and nothing is saved while none waits.
And a process whose turns compute for 1 to 10 ms comes back to a seat. Once it had been taken for stuck, it used to keep a thread of its own for good, outside all shares.
That needs Linux and native access. Turns that compute for over 10 ms still get threads of their own, and then the operating system shares out the cores.

**Test.** `SharesOfTimeTest`, where the two now take 1.45 s and 2.05 s, `SharesTest` and `SlowTasksTest`.

**What failed on the way.** With the new shares alone, `SharesOfTimeTest` still failed in a run on one core of a busy machine. We infer that its jobs had been taken for stuck, which led to the second part of the fix.

**Cost.** Beside long turns, live work now gets only the half, or the eighth, that the documents always gave it. A turn on a thread of its own reads the CPU clock twice. Not measured.

**Review.** With 500 busy jobs of each class, on 1, 2 and 4 cores, no class got less than a sixth of the turns. We did not measure the shares more closely.
