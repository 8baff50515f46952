# C12. After `confirm` of a replacement from a snapshot, an agreed read lacks an acknowledged write and says `byAllHomes`

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** Three of seven nodes were cut off, acknowledged five adds, and were switched off. They were replaced from older snapshots. After `confirm`, `status` no longer listed the old starts,
and all five keys read without their add, with `byAllHomes` true. An operator who went by the list would have destroyed the only copies.

**Cause.** `Removals` took a start for the heir of a listed one if it had come from that one's folder and could show that that one had ended. A snapshot and `confirm` show both, but the snapshot lacks the later writes.

**Fix.** An heir must have the disk itself (`Evidence.hasDiskOf`): the very folder, or a copy that was made after an orderly stop. That holds for joining and for handing over.

**Test.** `ReplacedNodesTest.confirmingReplacementsFromSnapshotsLeavesTheOldStartsListed` failed without the fix.

**What failed on the way.** Nothing.

**Cost.** More starts stay listed until `down`: all of them after a restore from snapshots of running nodes, and one whose volume moved to another machine after a crash. While three are listed and not excused, no read is `byAllHomes`.
