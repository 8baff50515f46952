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

**Limit.** With two members away, or after a recent restart, such a process still waits until they are back or removed, or for its next message. A stop may then lie only on a node that is away.

**Cost.** The process runs 4 s after the heal at the earliest, not 3 s after the loss. While one member is away, the ledger is read once a second for a name that a few replicas wrongly remember.

**Still open.** `StartedDuringACutTest#thoseThatWereStartedDuringTheCutRunAgainThoughTwoNodesDie` is marked. None of 16 entities runs 40 s after two nodes of five have died. Without the cut, all do.
