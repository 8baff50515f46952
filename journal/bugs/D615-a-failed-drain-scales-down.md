# D615. A drain that fails still scales down to two disks

**Found by** a model's test of D601's and D609's fixes on real nodes.

**How it showed.** One of five nodes died and was removed. A second was drained, a third died meanwhile, and the drain failed. Two nodes then accepted 12 posts, which were lost with their two disks.

**Cause.** `View.followedBy` cleared `needThreeDisks` as soon as a node began to leave, and nothing set it again when that node stayed.

**Fix.** It is cleared by the view that removes the leaver. Where a drain leaves five and a death then fewer, the dead node is removed no earlier than the leaver, so that this drain does not pass for scaling down.

**Test.** `CopiesStoriesTest#aDrainThatFailsDoesNotScaleDown` failed before. `#norDoesADrainOfOneOfSixBesideADeath` has the drain that leaves five.

**A second way.** A node that died during its own drain counted as drained once it was removed, and so did any node that was still leaving when another's drain ended. A leaver that is lost or declared first ceases to be leaving, and only finished drains count. `#norDoesANodeThatDiesInItsOwnDrain` failed before, with five nodes and with six.

**Why the simulator missed it.** `DiskFaults` took the number of disks that it may lose from the view. `ScalingJudge` works that out from what the leavers themselves have seen, and fails a seed whose view asks for less.

**Cost.** Posts need three disks until a drain has ended. Removing a dead leaver takes one more view.
