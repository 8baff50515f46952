# S830. An absent node's longer retention can still be forgotten

**Found by** a model's test of its fix of [S644](S644-an-absent-nodes-longer-retention-is-forgotten.md), in the simulator.

**How it showed.** In two stories, four nodes of five deleted by an age of 100 s while the fifth, which had asked for a day, was away.

- It stayed away until it was removed from the cluster.
- All five had been raised to a day, and the four were lowered again in its absence. Nobody had opened the log since the raise.

**Cause.** Only members' limits counted. And a node stored another's limits only if they exceeded its own when it heard them.

**Fix.** Each node stores every member's limits (`StoredLimits`), and passes on those of absent nodes that exceed its own, for nodes that never met them. A removal for silence lowers nothing. Such a limit ends when its node is drained, declared down or back, when the members' largest limit falls, or when each of them asks for as much ([S895](S895-a-drain-ends-another-nodes-retention.md)). To heed a removed node for good lost: an operator could never have lowered a limit again.

**Test.** `RetentionStoriesTest#theLongerAgeOfANodeThatIsAwayOutlastsItsRemoval`, `#aRaiseThatTheOthersTakeBackHoldsWhileANodeIsAway`, `#nodesThatNeverMetTheRemovedOneHeedItsAgeToo` and `#theAgeOfARemovedNodeEndsOnceAllMembersHaveLoweredTheirs` failed before. Two more have a drain and a `down`.

**Cost.** A small synced write when a member joins or goes. A limit that is lowered in the minute before a dead node's removal must be lowered once more, and the log says so. The limit is still lost once every disk that stored it has been replaced.
