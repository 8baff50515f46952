# D33. With one failed disk among five, nodes that restart together are not admitted

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** One node of five had a failed disk and ran on. Two or three others were restarted 12 s later, and were still waiting after 70 s. The cluster took no writes. Nothing was lost.

**Cause.** There was nobody to take the vote of that node, so it kept it. With two restarted, three voters had a leader but only two disks to save a view on. With three restarted, the restart needed a promise from every voter, which that one could not save.

**Fix.** If five voters would include one whose disk fails, three are chosen, unless two of them would be in one zone whose loss the five would bear.

**Test.** `MembershipStoriesTest.oneOfFiveWhoseDiskHangsDoesNotKeepOutOthersThatRestartTogether` failed without the fix in both its cases. In the review's stories on real nodes, no node waits for admission any more.
With three restarted, some shards still cannot be read, since the failed disk may have their only current copy. That wait is [meant](../edge-cases/cluster.md#when-it-waits-for-you). Nodes that restart before the vote has moved still wait ([L12](L12-voters-that-restart-beside-a-failing-disk-wait.md)).

**What failed on the way.** At first three were chosen whatever their zones ([L13](L13-a-failing-disk-puts-most-voters-in-one-zone.md)).

**Cost.** Until that disk works, only one voter may lose or roll back its disk at a time, as in a cluster of four. If two of the three are lost for good meanwhile, the cluster waits for an operator even once that disk works; five voters would have gone on then.
