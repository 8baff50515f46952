# S830. An absent node's longer retention can still be forgotten

**Found by** a model's test of its fix of [S644](S644-an-absent-nodes-longer-retention-is-forgotten.md), in the simulator.

**How it showed.** In two stories, four nodes of five deleted by an age of 100 s while the fifth, which had asked for a day, was away.

- It stayed away until it was removed from the cluster.
- All five had been raised to a day, and the four were lowered again in its absence. Nobody had opened the log since the raise.

**Cause.** Only members' limits count. And a node stores another's limits only if they exceed its own when it hears them; otherwise those in the log's head stand in.

**Fix.** None yet. To heed a removed node for good would keep an operator from ever lowering a limit, so that needs a way to give its limits up. Storing equal limits too should mend the second story. That was not tried.

**Test.** `RetentionStoriesTest#theLongerAgeOfANodeThatIsAwayOutlastsItsRemoval` and `#aRaiseThatTheOthersTakeBackHoldsWhileANodeIsAway`, both marked.

**Cost.** None.
