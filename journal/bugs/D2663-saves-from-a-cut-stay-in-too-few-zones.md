# D2663. Saves from a short cut stay in too few zones

**Found by** a model's test of cuts and lost disks on real nodes.

**How it showed.** Sixty saves were confirmed while a zone was cut off. Forty seconds after it was back, `status` was well. Another zone and one node then lost their disks, and all sixty were gone.

**Cause.** Spares hand back only heads with a chain. A home that is merely cut off does not merge, so a save waited for its next save or the hourly sweep. And `status` counted nothing that was still narrow.

**Fix.** A holder treats a narrow commit as it does one on only two disks. It counts the copies that it owes, and tells each home that has missed a save, as soon as that is in reach. The home then merges the shard, and is not well until it has. In case the holder dies first, a home that was cut off from the majority merges all its shards if a member has gone before they meet again. A spare is not well until the homes have the posts that it took while their zone was away.

**Test.** `SavedStoriesTest#savesMadeWhileAZoneWasCutOffAreOnAllHomesOnceAllIsWell`, `SpreadJudgeTest#postsFromWhileAZoneWasCutOffAreSpreadBeforeAllIsWell`, and the case `saves-stay-narrow`.

**Cost.** After a cut, the returning homes merge the shards that had saves, four at a time. No message changes, but a home of 0.1.0 ignores the word.

**What lost.** To have homes merge for posts too lost posts in `PassedOverStoriesTest`: merges go ahead of repairs, and starved the shard that had lost a seat. To hand back every head would cost each write of a record, which goes to all five seats, and 0.1.0 fails on an offer without a chain.

**A second fix.** Homes that hang with their streams intact were owed their saves by the holder alone, and lost them with it. Such a home is now told once for each shard that it is owed some, and merges those shards when that holder's stream ends. So a merge costs nothing unless both happen. The test is `RecordStoreStoriesTest#commitsBesideTwoHungDisksReachTheHomesThoughTheirWriterDiesFirst`. To merge at once would add work to homes that are already behind.

**It failed after any restart,** as a model's test of cuts on real nodes found: 200 of 200 saves were lost. A seat that has merged under the present roster served as a merge's only source, though it may have missed the same saves since. A merge for missed commits now compares with a quorum, which costs it two sources in place of one. The tests are `SavedStoriesTest#soTheyAreIfThoseNodesHaveRestartedBefore` and the case `saves-stay-narrow-after-a-restart`.

**A third fix.** The spares bring narrow posts home, but counted them only if the homes had been out of reach. Beside hung disks `status` was so well a round too early. A spare cannot tell which of its blocks are narrow, so the holder now tells it the shard, four times a second, and is not well until it has. The spare is then not well until the homes have all that it had of that shard. A row tells its next start of that. It assumes the same of all shards when a holder that has told of any dies. `SpreadJudgeTest#postsFromBesideHungDisksAreSpreadBeforeAllIsWell` failed in all its forms without that.

**Its cost.** Four small messages a second to each spare, only while commits are narrow. To suspect all at the end of any stream, and at each start, would need no first word and no row. Both were built: a restart beside a slow home then kept `status` from being well for a minute, and a new spare for as long as it took to mention all its names. To count all that a spare has would keep `status` from ever being well there.
