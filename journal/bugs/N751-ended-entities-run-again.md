# N751. Entities that have ended run again

**Found by** a model's test of the core on real nodes, at `3cbd999b`.

**How it showed.** Of 60,000 entities that called `self.stop()` together, thousands ran again within minutes. So did all that ended while one node of three was down.

**Cause.** The removal of a start from the ledger was tried for 3 s, and its failure ignored. The routine audit then took the start for a lost process. A retry of the start's own write could also come after the removal.

**Fix.** A node owes a removal until it is acknowledged (`OwedRemovals`), and removes only stamps that it knew while it held the name. An audit asks every node what it owes in that shard, and passes over those names. A node that closes waits for them while the ledger takes writes.

**Test.** `StayingStoppedTest#theyStayStoppedThroughAnOutage`, and `LateLedgerTest#butItPassesOverOneWhoseRemovalIsOwed`.

**Cost, and options that lost.** One question to each node for each audit of a shard, and about 100 bytes for each owed name. Keeping the name until the removal is written lost: in an outage, drains, `stop()` and `whereIs()` would all wait for it.

**What is left.** The list is in memory. If fewer than three disks take writes and the entity's node also ends before they are back, the entity runs once more. Its stop was never confirmed then. A later test on real nodes saw four of 3,459 entities run again that had called `self.stop()` just as their node was cut off or paused. By reading, no other node could learn of those ends. That was not traced further.
