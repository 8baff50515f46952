# S3150. Among 120 nodes, a slow moment keeps shared state's threads full for good

**Found by** a model's reading of the samples and profiles of [a run on 120 machines](../slow-machines-among-thirty.md#120-machines). It is a cause of [L763](L763-thirty-machines-counted-losses.md).

**How it showed.** From a partition's heal to the run's end, ordinary nodes' state threads used 0.7 to 0.8 of a core, against 0.2 before, and were 40 to 130 ms behind. Each node called 22 to 72 peers late, and held hints of 500 of the 512 shards. Writes took up to 42 s.

**Cause.** A loop of three steps.

1. A write whose three homes were late went to *every* member, once in 5 s for each shard and writer. That is meant for a cut that nobody has noticed yet. With half of the peers late, it made all nodes holders of all shards.
2. An agreed read asks each holder, and after each answer it went through all holders again, searching a list for each. That is 860,000 comparisons for one read. It took 0.26 of the thread's 0.44 cores in the calm minute too.
3. The threads fell behind by about the 150 ms after which a node is called late.

**Fix.** A write goes to all only if the stream to one of its nodes is silent. A read asks its holders once, and again only when the reach changes. Fetches keep sets. A batch knows its oldest write, which the horizon used to search for.

**Test.** `StrandedWritesTest#aWriteWhoseHomesAreSlowButHeardGoesOnlyToItsStandIns` found the write on 13 nodes for 3. `HoldersReadTest` counted 14,520 looks for 120.

**Cost.** In the first half second of a cut, a write tries one set of stand-ins before it goes to all. A fetch has two small sets in place of two lists. Neither was timed.
