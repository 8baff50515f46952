# W638. After a restore a complete list of members is wrong

**Found by** a model's test of restores on real nodes, at `3cbd999b`.

**How it showed.** Users joined and left during the backup. Afterwards 27 members were not on the room's `complete` list, and 30 who were on it were no members.

**Cause.** A list and its users' rooms are in different shards, which come back at different ages. `Backfill` ran once in a cluster's life, and only added users.

**Fix.** It runs once for each name that the cluster has, and also has each listed user who lacks the room take itself out. `Node.clusterName()` tells it of a restore.

**Test.** `MemberListsTest#afterARestoreTheFirstCompleteListFitsTheUsersRooms`.

**Cost.** After a restore, and once after this upgrade, no list is complete until every user has been started and every membership read.
