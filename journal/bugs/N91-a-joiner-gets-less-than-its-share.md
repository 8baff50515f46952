# N91. A node that joins gets less than its share

**Found by** `RestartDrillTest`, which [failed once](../the-fifth-bug-hunt.md#after-the-last-fix) at `54d807c8`, on ten cores.

**How it showed.** A node that joined took 96 of 400 kept processes, where 97 are demanded, and got no more in the minute that the test waits. Nothing was lost.

**Cause.** A share was given in four rounds at most, and each round picked the first processes of the node's table. Those are the very ones that the rounds before had picked, and that had stayed or come back.
So a few whose moves kept failing used up all the rounds. A new node that was slow for a while used them up too. Why the moves failed in that run of the drill is not known.

**Fix.** A round prefers processes that no earlier round of that share has picked, and there are up to eight rounds (`Rebalancer.planShare`).

**Test.** `ShareOfAJoinerTest`, in the simulator, where the share is 50. Without the fix, the new node got 37 or 38 in all of 12 seeds if the moves of a quarter of the processes were called off. If it was starved for its first 30 s, it got none in 6 seeds of 12. With the fix all 24 passed. The test keeps four seeds of each.

**What failed on the way.** Nothing.

**Cost.** If moves keep failing, a join tries up to twice as many, and its last round begins 35 s or more after the first, where that was 15 s. A node that is too slow for all eight rounds still gets less than its share, which is [O4](O4-deadlines-are-missed-on-saturated-cores.md).

**Review.** `RestartDrillTest` passed in one run on five busy cores. With the old rounds, five of the twelve cases of the test failed. In the simulator, 200 processes were shared with two or three nodes that joined up to 8 s apart, and beside the drain of an old node or of the new one, in three seeds each.
There were at most two more moves than with the old rounds, and none after 70 s. There were more where moves were called off (about 100 against 74), and where processes kept being stopped on the new node (about 125 against 80), since each round makes up for those too.
One thing is as it was before the fix: a share is not reckoned anew when another node joins during its rounds. So the first of two new nodes could end with 50 processes where 40 are even, and the first of three had 50 where 33 are.
