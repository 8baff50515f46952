# L12. Voters that restart beside one whose disk fails wait for that disk

**Found by** the work on the fix of [D33](D33-a-failed-disk-among-five-keeps-nodes-out.md), by reading. It is what is left of that.

**How it showed.** In the simulator, the disk of one of five voters hung, and two others were restarted at once. They were not admitted within a minute. The same happens later on, if the failing node keeps its vote because it is alone in its zone ([L13](L13-a-failing-disk-puts-most-voters-in-one-zone.md)). By the code, one restart is enough in a cluster of three. Nothing is lost.

**Cause.** A failure is noticed after up to 5 s, or 25 s for a hang, and only then can the vote move. Until then a view needs three of the five disks, and a voter that has restarted has no vote. A restart of the cluster needs every voter to save its promise.

**Fix.** The leader could commit the view that admits them, and lacked only a third disk to save it on. Now one voter's next start counts as that disk, if it has evidence that it has the very disk (`Voting.releaseIfSaved`).
It gets no vote by that. The view is still on most voters' disks, which is all that a restart of the cluster asks. The other savers, two of five or one of three, still vote, so each such restart has one of them, and it promises only after it has saved.
The new start itself either saves the view first, and then accepts no proposal on an older base, or accepts first, and then never saves the view.

**Test.** `FailingVoterTest.votersThatRestartBeforeTheVoteHasMovedAreAdmitted` and `soAreThoseThatRestartWhileItKeepsTheVoteForItsZone` failed before, and are unchanged. 7,500 seeds of the scenario `membership` and 1,500 of `blank-seeds` passed.

**What failed on the way.** At first only another cure was considered: a restart of the cluster could count the promise of a voter that cannot save. That voter would then be like one whose disk was rolled back, which weakens what the [membership assumes](../edge-cases/cluster.md#what-it-assumes).
So if *most* voters restart, they still wait until that disk works or its node is stopped. That is among the [documented waits](../edge-cases/cluster.md#when-it-waits-for-you).

**Cost.** None.
