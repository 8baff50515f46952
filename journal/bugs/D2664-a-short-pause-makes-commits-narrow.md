# D2664. A short pause of two nodes makes commits narrow

**Found by** a model's test of pauses and lost disks on real nodes. It is part of what [D1581](D1581-a-death-and-a-zone-lose-posts-that-a-slow-home-missed.md) left.

**How it showed.** Two nodes paused for 1.5 s. Right after that, a zone and one more node lost their disks, and 263 of the 306 posts from the pause were gone.

**Cause.** A seat counted as failed after half a second of silence, and with two failed a commit took any three disks. That time was chosen for a zone that dies silently.

**Fix.** A commit that needs a silent seat for its spread waits until that answers, its stream ends, or three seconds have passed. That holds for a whole zone too.

**Test.** `SpreadJudgeTest#andWhenTwoNodesPauseForTwoSeconds` and `aPauseOfAWholeZoneMakesNoCommitNarrow`, and the cases `narrow-commit` and `paused-zone`.

**Cost.** A zone that dies silently, or two seats of a group that fall silent together, stop commits once for three seconds, where it was half of one. So can a pause beside a dead node. No commit fails for that: `butNoCommitFailsForAZoneThatFallsSilent`. One death, or a zone whose connections are closed, costs what it did. A commit on the three homes does no more work.

**What lost.** The first fix still believed a whole zone's silence after half a second, to keep that short stop. But a zone's pause cannot be told from its loss, and in a cluster of five one zone is a single node. Two zones give a wide set only to the third of the groups that have two seats in each, so the others must wait or write narrowly. A fault may cost time and never data, and the lost zone's own rooms wait longer than that for their leases.
