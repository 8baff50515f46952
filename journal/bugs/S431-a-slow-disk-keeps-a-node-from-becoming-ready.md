# S431. A node that restarts on a slow disk is not ready after a minute

**Found by** `bin/verify faults --nodes 5 --seed 51206`, once [S413](S413-hints-never-end-under-load.md) let it get so far.

**How it showed.** With 195 ms a sync, the node was not ready 60 s after it had been admitted. It was ready 2 s after its disk was well.

**Cause.** The logs merged 16 of its 427 shards at a time. Each merge has seven to nine jobs in a row, and under load each waits for one or two syncs.

**Fix.** 128 merge at a time, with pages an eighth as large. So as many bytes are under way as before.

**Test.** `MovingOnSlowDisksTest#aNodeThatRestartsOnASlowDiskSoonVotesInAllItsShards` failed without the fix.
That seed of `bin/verify faults` then passed on 8 cores, in one run. Only four faults began in it, since the cold cluster took 36 and 45 s to become whole.
