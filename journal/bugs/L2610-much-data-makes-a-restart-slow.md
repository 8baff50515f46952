# L2610. Much data makes a restart of all nodes slow

**Found by** `workloads/machines/thirty-power-cut.json`.

**How it shows.** Rooms run 88 to 100 s after a power cut, where the target is 60. A planned restart of all takes 27 to 31 s, against 20. With the earlier store, a restart with 1.2 GB of saved state stalled, which was not tried again.

**Cause.** Every shard is compared first, and all wait for the slowest machine.

**Why it is open.** No fix has been tried. One is to open each shard once three seats agree.

**Test.** None. It needs many machines.
