# D1581. A death and a zone lose posts that a slow home has missed

**Found by** a model's [sixth run on thirty machines](../where-the-time-goes.md#every-counted-loss), whose 19 survivors were restarted alone and read back.

**How it showed.** 845 of 69.8 million accepted posts were not in their rooms' histories. They were one to four posts from the middle of each of 682 rooms, and 832 were made between seconds 30 and 45. No client was told while the run lasted. At the restart, 61 shards recorded a loss and waited for `accept-loss`, so it was not silent then.

**Cause.** By the founding placement, all 682 rooms are in shard 12. Its homes were nodes 16, 17 and 12, and its first spare was node 9. Node 16 lost 2.7 cores to its host in those seconds. So we infer that it was passed over, and that the three copies went to 17, 12 and 9. Node 17 died at second 60, and 12 and 9 with their zone at 150. In those 110 s neither node 16 nor node 17's heir had fetched the blocks, since [repairs were starved](D1430-a-dead-nodes-seats-are-repaired-too-late.md). The disks were not kept, so no copy was looked at.

**It came again in the seventh run,** with the homes' own line of repairs. 2,886 of 71.8 million posts were gone, from 1,817 rooms, all in shard 243. Its homes were 9, 17 and 22, and its first spare 12. The posts were made in seconds 0 to 60, while node 22 was starved. That node had 110,000 repairs waiting by second 20. It had its cores back from second 80, and both its lines stayed full until the zone died. The loss was again on record at the restart.

**Fix.** A commit ends only on [disks that outlive a zone and one more node](../copies-across-zones.md). The spare of the slow home's zone stands in, or both spares if it has none. So safety no longer hangs on a repair. It still does for commits that were made while two seats had failed. The next run on thirty machines lost none of 72 million posts.

**Test.** `SpreadJudgeTest` looks at the disks at each acknowledgement, under seeded faults, and `PassedOverStoriesTest` has the order of faults above. All four seeds and five stories failed before.
