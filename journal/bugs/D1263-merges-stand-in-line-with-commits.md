# D1263. Merges delay commits, and the reads of openings starve

**Found by** runs of dense nodes at `b09d7e51`, and by reading. See [the loops of the logs](../steady-logs.md).

**How it showed.** After a death or a return, scans took 60% of the store's thread and batches took 100 ms. A batch took 64 reads and repairs, so 40,000 reads waited.

**Cause.** Up to 128 merges of each node shared the commits' queue. Reads and repairs shared another, and every merge was followed by a repair of every name.

**Fix.** `JobQueues` has four queues, each with a share of the time. After a merge, a home repairs only the names whose rows show that they may lack something.

**Test.** `SteadyStoriesTest#commitsOvertakeTheMergesOfASeatThatComesBackEmpty`, and `JobQueuesTest` for the shares.
