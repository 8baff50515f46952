# N58. Messages are let in just before a process's stop timeout, and dropped with it

**Found by** the simulator: `bin/verify sim --scenario node --seed 8382234048 --nodes 9`.

**How it showed.** During a cut, a kept process that was told to stop kept getting new work for its whole 30 s. With 50 ms left, it let in some 70 messages that had waited up to 4.6 s.
It postponed some, and stopped with `Kept.UNFINISHED`. The promise allows that, since it assumes that the work ends within 30 s. But those messages could have waited for the successor.

**Cause.** `Shutdown` let waiting senders in however little time was left.

**Fix.** In its last second, or the last tenth of a shorter time, a process lets in only a node that asks it to hurry, unless the senders could not wait until its time is up. The simulator's check is unchanged.

**Test.** `LastStretchTest`, of whose eight seeds three failed without the fix. The seed above passes.

**What failed on the way.** At first only the admission of *all* senders was left out. That changed nothing in that run, whose senders all had other sends queued behind their messages.

**Cost.** A process whose work depends on a message that comes in that last second stops with `UNFINISHED`. It could before too, since it looks at its senders only every 1.5 to 3 s by then.
What a process has taken earlier and not finished is still lost with it, as [the guide](../../docs/names.md#moving) says.
