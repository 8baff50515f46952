# D604. A crash of all nodes hides a rollback

**Found by** a model's test of lost disks on real nodes, at `3cbd999b`.

**How it showed.** All five nodes crashed, and three disks were rolled back by 12 s. Saves, posts and writes were lost, 14 agreed reads were wrongly `byAllHomes`, and `status` said that all was well. Three disks are beyond the promise, but two nodes had known better.

**Cause.** The counts that a node had heard of the other folders were only in its memory.

**Fix.** It saves them with its own count, in the same file and write. `bin/troupe restore` drops them, since the copies of one backup differ in age.

**Test.** `FormerMembersTest#itIsRecordedAlsoAfterACrashOfAll` failed before.

**Cost.** About 60 bytes for each node, in a file that is written every 5 s. A rollback by under 10 s can still go unnoticed in a crash of all. One that is noticed lists the old start, so it [waits for `down`](S414-lists-of-members-stay-incomplete.md) as an empty disk does.
