# S830. An absent node's longer retention can still be forgotten

**Found by** a model's test of its fix of [S644](S644-an-absent-nodes-longer-retention-is-forgotten.md), in the simulator.

**How it showed.** In two stories, four nodes of five deleted by an age of 100 s while the fifth, which had asked for a day, was away.

- It stayed away until it was removed from the cluster.
- All five had been raised to a day, and the four were lowered again in its absence. Nobody had opened the log since the raise.

**Cause.** Only members' limits counted. And a node stored another's limits only if they exceeded its own when it heard them.

**First fix.** Each node stored every member's limits in a file, and passed on those of absent nodes. Nobody stored what was passed on, so the limit was lost once each disk of that time had been replaced. It also caused [S895](S895-a-drain-ends-another-nodes-retention.md) and [S896](S896-a-retired-nodes-retention-can-stay.md). All three came from each node keeping a record of its own.

**Fix.** The view records each node's limits, and one function of the leader says when they end (`AskedLimits`): when the node asks for less, is drained or is declared down. A removed node's limit also ends when the members' largest falls, or when each of them asks for as much. To heed a removed node for good lost: after any death, lowering a limit on all nodes would have done nothing. A node deletes nothing until its view is as new as the one in which most members have told it their limits. The file `logs.limits`, `StoredLimits` and the passing on are deleted.

**Test.** `RetentionStoriesTest#theAgeOfARemovedNodeOutlastsEveryDiskOfItsTime` failed with the first fix, at the fourth empty disk. `#theLongerAgeOfANodeThatIsAwayOutlastsItsRemoval`, `#aRaiseThatTheOthersTakeBackHoldsWhileANodeIsAway`, `#nodesThatNeverMetTheRemovedOneHeedItsAgeToo` and `#theAgeOfARemovedNodeEndsOnceAllMembersHaveLoweredTheirs` failed before the first. Two more have a drain and a `down`.

**Cost.** One more view when a node first declares a durable kind or changes its limits. The view's format is 7, with about 60 bytes for each node and kind, and each heartbeat has as many for each kind. A raise outlasts its node only once a view has it, which takes a heartbeat and a leader. No release wrote `logs.limits`, and it is not read.
