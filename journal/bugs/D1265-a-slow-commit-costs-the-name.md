# D1265. A slow commit costs an entity its name

**Found by** runs of dense nodes at `b09d7e51`, and by reading. See [the loops of the logs](../steady-logs.md).

**How it showed.** Four dense nodes gave 3.4 million `NAME_LOST` with no fault. Each reopening cost a promise, a commit and a read of keys, at seats that were behind already.

**Cause.** A commit failed after 5 s, even while its seats were working through their queues.

**Fix.** It fails only if too few seats have answered anything for 5 s, as an opening does. The owner's admission bounds the wait, from `HeldLog.backlogNanos`. This changes what the manual said of a save's 5 s.

**Test.** `OverloadStoriesTest#aBurstOfSavesCostsNoEntityItsName`. It replaces a test which demanded that over half of the entities die, and that each start again once. `#eachEntityThatHungDisksHaveCostItsNameIsStartedAgainOnce` keeps those demands, with disks that hang first.
