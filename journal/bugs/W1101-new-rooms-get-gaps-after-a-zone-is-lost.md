# W1101. After a zone is lost, a join just after a sign-in gets a needless gap

**Found by** a model's run of a small copy of `workloads/zone-loss.json`, after the fix of [W1100](W1100-a-new-room-waits-while-a-home-is-dead.md). The fixes of [W1013](W1013-a-search-beyond-a-cut-passes-for-complete.md) caused it.

**How it showed.** Three of nine nodes died. Over 10 s later, eight rooms began with an `evicted` gap that no event explained. Nothing was lost.

**Cause.** While three nodes were absent, no search for unseen stays was believed, although the node had heard of every leave since before they went.

**Fix.** `Absences` knows when fewer than three had last been absent for 7 s. Spans from before that had reached their homes. While three are absent, `RecentEnds` keeps all later ends, and a read is believed if it has those of its user. That needs a lease without a hole since then, and that no node has come back.

**Test.** `AbsentHomeTest#norIfThisNodeHasHeardOfEveryEndSinceBeforeTheyWent` failed without the fix. The same workload then passed, in one run that went on for 75 s after the loss.

**Cost.** While three nodes are absent, each node keeps up to 65,536 ends.

**Where the doubt is real.** By reading, new rooms again begin with a gap once there have been more leaves than that, or any node has started or come back, until fewer than three are absent. The node then cannot rule out a missed stay.
