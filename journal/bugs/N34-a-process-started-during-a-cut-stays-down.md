# N34. A kept process that was started during a partition stays down if its node dies before the heal

**Found by** a model review of processes and names, on real nodes.

**How it showed.** Five nodes were cut 3 to 2, and a `start()` on the larger side was confirmed. Its node was killed, and the cut healed. The process stayed down for 63 to 70 s, until the dead node was removed.

**Cause.** Only two living replicas remembered the process, which is no majority. They might just as well have missed a stop. The ledger can tell, but it was believed only with every member in touch.

**Fix.** The ledger is also believed if all of this holds (`Memory.PARTIAL`, `ClusterStability.prevailsButForOne`):
- Some replicas are sure of the process, and would be a majority with those that have not answered.
- One member alone is missed, and the others have been in touch for 4 s.
- No member has restarted or joined since 30 s before the trouble began. So no disk has been lost, and a confirmed stop has two copies in reach.

**Test.** `StartedDuringACutTest`. `#thoseThatWereStartedDuringTheCutRunAgain` failed without the fix. Two more show that processes which were stopped stay down, also if two disks are lost. In the review's run on real nodes, two processes now ran again after 4.9 s and one after 10.5 s. [N38](N38-a-revival-waits-for-a-dead-home.md) is the likely cause of that.

**What failed on the way.** Nothing.

**With two members away.** None of 16 entities ran 40 s after two nodes of five had died. That was put down to a stop that may lie only on those two. But a confirmed stop or end is on three disks, so with no disk lost one copy is in reach, at a home or a stand-in. The rule now allows two, and reads more carefully then (`LedgerClient.readLastCopies`). The start must stand at the homes and stand-ins. If two homes are away, the stops come from an agreed read, which asks the stand-ins too. That is of the shard's whole set, so the names that wait share one.
`#thoseThatWereStartedDuringTheCutRunAgainThoughTwoNodesDie` was marked, and passes. `#thoseThatWereStoppedOrHaveEndedDuringItDoNot` now also kills each pair of the three nodes that know of the stop.

**Limit.** After a recent restart, such a process still waits until the members are back or removed, or for its next message. A disk may then have been lost, and with it the last copy of a stop in reach.

**Cost.** The process runs 4 s after the heal at the earliest, not 3 s after the loss. While members are away, the ledger is read once a second for a name that a few replicas wrongly remember.
