# S644. An absent node's longer retention is forgotten

**Found by** a model's reading of its own fix, and shown in the simulator.

**How it showed.** One node of five was given a longer age and went away. The others restarted with the shorter one, and deleted by that.

**Cause.** What a node has asked for is remembered only in the others' memory, and only while it is a member.

**Fix.** None yet. Each node could store the others' last limits, or the view could.

**Test.** `RetentionStoriesTest#theLongerAgeOfANodeThatIsAwayOutlastsARestartOfTheOthers`, marked.

**Cost.** None.
