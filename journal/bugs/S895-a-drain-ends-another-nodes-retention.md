# S895. A drain ends another node's longer retention

**Found by** a model's test of the fix of [S830](S830-an-absent-nodes-retention-can-still-be-forgotten.md), on real nodes.

**How it showed.** Two nodes of five asked for a day, and the others for 10 s. One of the two died and was removed. When the other was drained, all history was deleted.

**Cause.** `StoredLimits` forgot a removed node's limit if any one member asked for as much.

**Fix.** That takes every member that declares the kind. A fall of the members' largest limit still ends it too.

**Test.** `RetentionStoriesTest#theAgeOfARemovedNodeOutlastsTheDrainOfAMemberThatAskedForAsMuch`.

**Cost.** History can be kept longer while the members' limits differ.
