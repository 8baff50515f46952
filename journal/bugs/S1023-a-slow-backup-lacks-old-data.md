# S1023. A slow backup of stopped nodes lacks old data

**Found by** a model's test of backups on real nodes.

**How it showed.** Each of six nodes in turn was stopped, copied and started, and was away for longer than `repair-after-s`. Nothing was written meanwhile. After the restore, whole sets read as empty with `byAllHomes`, and durable topics lacked messages. `status` said `MAY BE LOST`, as it may after any restore.

**Cause.** The cluster removed each stopped node, and dealt the shards anew at its removal and at its return. So the copies were of different placements. A shard was in none of them if no node was its home when that node was copied.

**Fix.** A group remembers its homes when one is replaced for its silence (`Group.formerHomes`), and a node that returns gets its places back. Meanwhile only stand-ins are moved to even out its absence. So a node keeps its shards until it is copied, and has them again in the view that the restore takes.

A program played such backups on the placement alone: 4 to 12 nodes, 1 to 5 zones, 16 to 512 shards, and in a third of the runs no wait after a return.

| Placement | Runs of 810 in which a shard was in the copy of none of its last homes |
| --- | --- |
| Before | 608 |
| Places are given back, and stand-ins move first | 16 |
| The same, and no other home moves for the absence | 0. Each shard was in at least two |

Salvaging from every stale store was not built, since it brings back only what some copy has.

**Test.** `RecordsStoriesTest#aBackupIsWholeThoughEachNodeIsRemovedWhileItIsCopied` failed before, and `ReplicaPlacementTest` checks more sizes. On real nodes, `slow-backup` in `verify/cases/restores` found all 720 writes, in one run.

**Cost.** The view has a new format, with up to three more names for each group while a node is away. Until that node returns, shards can be less even: in that program the busiest node had 1% more on average, and 15% more in the worst case that was looked at.
