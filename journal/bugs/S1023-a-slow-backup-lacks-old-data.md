# S1023. A slow backup of stopped nodes lacks old data

**Open.**

**Found by** a model's test of backups on real nodes.

**How it showed.** Each of six nodes in turn was stopped, copied and started, and was away for longer than `repair-after-s`. Nothing was written meanwhile. After the restore, whole sets read as empty with `byAllHomes`, and durable topics lacked messages. `status` said `MAY BE LOST`, as it may after any restore.

**Cause.** By reading: the cluster removes each stopped node, and deals the shards anew at its removal and at its return. So the copies are of different placements. A shard's blocks are in none of them if no node was its home when that node was copied. Shared state is salvaged only from the stale stores of the newest view's homes, although a former home's may have it.

**Fix.** None has been tried. Salvaging from every stale store would bring back only what some copy has. A whole fix needs placement to give a returning node its former shards, or to stand still during a backup.

**Workaround.** Use snapshots, or set `repair-after-s` above the time that a copy takes.

**Test.** `RecordsStoriesTest#aBackupIsWholeThoughEachNodeIsRemovedWhileItIsCopied`, marked as known, shows it for durable topics. `#itIsWholeIfNoneIsRemoved` is its control.
