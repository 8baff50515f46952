# D2180. A node's log words a restore as a loss

**Found by** following the manual's restore on five nodes. `status` and `recover` spoke of a restore, but the log said that "acknowledged writes may be lost" for each entity that waited, and then that an operator had "accepted the loss of writes" to 512 shards. `status` also said that any one node may be restarted, which the manual forbids until `recover` has run.

**Fix.** One node cannot tell whether all backups are sound, so the reason of a stopped shard names both causes and points to `status`. The node that takes `accept-loss` asks the others, and logs a restore only if `status` would call it one. `status` invites no restart during a restore.

**Test.** `RecoverTest#aRestoreShowsNothingThatLooksLikeALossAndEndsWell`. `backupsThatLackAPartDoNotPassForSound` holds that a real loss is still logged as one.
