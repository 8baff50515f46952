# D1262. Every round asks a seat that declines again and again

**Found by** runs of dense nodes at `b09d7e51`, and by reading. See [the loops of the logs](../steady-logs.md).

**How it showed.** A seat that had yet to merge, or whose disk had failed, got each waiting request at least four times a second.

**Cause.** Each round had its own timer, and knew nothing of the others' answers.

**Fix.** While a seat declines in a shard, one repeated request in 100 ms finds out for all.

**Test.** `SteadyStoriesTest#seatsThatDeclineAreNotAskedAgainByEveryCommit`.
