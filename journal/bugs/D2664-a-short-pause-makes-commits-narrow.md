# D2664. A short pause of two nodes makes commits narrow

**Found by** a model's test of pauses and lost disks on real nodes. It is part of what [D1581](D1581-a-death-and-a-zone-lose-posts-that-a-slow-home-missed.md) left.

**How it showed.** Two nodes paused for 1.5 s. Right after that, a zone and one more node lost their disks, and 263 of the 306 posts from the pause were gone.

**Cause.** A seat counted as failed after half a second of silence, and with two failed a commit took any three disks. That time was chosen for a zone that dies silently.

**Fix.** Only silence that looks like a lost zone is still believed after half a second: the silent seats share a zone, and no node of it answers. Otherwise a commit that needs one of them waits until it answers, its stream ends, or three seconds have passed.

**Test.** `SpreadJudgeTest#andWhenTwoNodesPauseForTwoSeconds`, `butCommitsDoNotWaitSoLongForAZoneThatFallsSilent`, and the case `narrow-commit`.

**Cost.** Two seats of a group that fall silent together can stop its commits for up to three seconds, where it was half of one. So can a pause beside a dead node. One death, or one lost zone, costs what it did. A commit on the three homes does no more work.

**What is left.** A pause of a whole zone cannot be told from its loss, so commits are then narrow until it is back. In a cluster of five, one zone is a single node. Two zones can give a wide set only to the third of the groups that have two seats in each. For the others the choice is to wait three seconds after every silent loss of a zone, or to write narrowly. `SpreadJudgeTest#aPauseOfAWholeZoneMakesNoCommitNarrow` is marked, and contradicts `butCommitsDoNotWaitSoLongForAZoneThatFallsSilent` for as long as a group has five seats.
