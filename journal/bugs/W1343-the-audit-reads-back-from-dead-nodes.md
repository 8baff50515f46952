# W1343. The audit reads back from dead nodes' disks

**Found by** a collapse of thirty machines. Two million rooms were read back with no post gone, but the killed nodes' disks took part. That does not show that the users still had every post.

**Cause.** A cluster that restarts waits for all its nodes, so the benchmark started the dead ones too.

**Fix.** The survivors start alone, and the first of them declares the others down, as an operator would. If they lack a post or cannot read a room, the run fails. Only then do all nodes read, from copies of the disks that were taken before, so that the report tells a post on a dead disk from one that is nowhere. `--read-all-rooms` has a run that passed read back too.

| Option | Why it lost |
| --- | --- |
| Read with all nodes first, and the survivors afterwards | The first reading repairs the survivors from the dead nodes' disks |
| Always read both ways | It doubles the time, and the second says nothing new if the first found every post |

**Test.** `ReadingTest` on real nodes, and `StoredCheckTest` for the verdict. Before the fix no run could ask for such a reading, so they did not compile.

**Cost.** A copy of each survivor's disk, in a run that reads back after a death.
