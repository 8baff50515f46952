# D1261. A late third seat merges whole shards

**Found by** runs of dense nodes at `b09d7e51`, and by reading. See [the loops of the logs](../steady-logs.md).

**How it showed.** In a group of three, a pause of 200 ms at one seat made it compare all its heads with both others. That made it late again.

**Cause.** A request that waited for the seat's window was dropped once the other two had answered, and the seat was told only the shard.

**Fix.** The request keeps its place for a second. After that the holder keeps the highest commit of each name, up to 16 MiB for each seat, and sends those when the window has room. Only what is declined or does not fit leads to a merge, and four such merges run at a time.

**Test.** `SteadyStoriesTest#aLateThirdSeatCatchesUpWithoutAMerge`.
