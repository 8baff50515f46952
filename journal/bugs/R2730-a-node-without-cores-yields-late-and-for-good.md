# R2730. A node that lacks cores yields late, slowly and for good

**Found by** the seventeenth run on thirty machines, where one machine lost three of its eight cores for minutes.

**How it showed.** It yielded only when it had been far behind for ten seconds, and then moved 150 rooms a second, so it still had 38,000 a minute later. Posts to them set the p99 of all other nodes, at 360 ms. Between two phases of the set-up it had nothing to do, ended its yield, and was given 51,000 rooms.

**Cause.** A lack of cores was known only by its last symptom. The moves went 64 at a time, in the order of all that each process had ever handled. A yield ended once the node kept up, whether or not it had its cores again, and nothing gave it a share back.

**Fix.** See [the decision](../a-slow-nodes-work.md). A node yields while it still keeps up, and until its cores return. A process leaves once it has cost as much as a move, or stays if it cannot finish its work. The share comes back a minute after the yield.

**Test.** `HealthTest#oneWhoseCoresAreTakenYieldsBeforeItIsFarBehindAndOnlyWhatItMust`, `CoreGaugeTest`, and the five tests of `YieldingTest` from `thoseThatHaveCostAsMuchAsAMoveLeaveAtOnceAndTheOthersOnlyTrickleAway` on.

**Cost.** More entities move, and they move back. That also holds after a rest, or a drain that was called off.
