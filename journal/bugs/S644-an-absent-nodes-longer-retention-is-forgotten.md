# S644. An absent node's longer retention is forgotten

**Found by** a model's reading of its own fix, and shown in the simulator.

**How it showed.** One node of five was given a longer age and went away. The others restarted with the shorter one, and deleted by that.

**Cause.** What a node had asked for was remembered only in the others' memory.

**Fix.** Each node stores the limits that other members ask for beyond its own, in the file `logs.limits` (`StoredLimits`). They can only make it keep more. An entry goes when that member asks for less, or is a member no more. [S830](S830-an-absent-nodes-retention-can-still-be-forgotten.md) widened that.

**Test.** `RetentionStoriesTest#theLongerAgeOfANodeThatIsAwayOutlastsARestartOfTheOthers` failed without the fix. Two more have a crash of all, and a limit that is lowered again.

**Cost.** One small synced write when the nodes' limits begin or cease to differ.
