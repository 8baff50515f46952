# D601. Five nodes fall to two disks a post by themselves

**Found by** a model's test of lost disks on real nodes, at `3cbd999b`. Seed 128 of the scenario `logs` had shown it earlier, and the scenario had been changed to excuse it.

**How it showed.** One of five nodes was down until it was removed. In a cut, two nodes then accepted 12 to 14 posts. Their disks were emptied, and those posts were lost.

**Cause.** Groups shrank to three seats as soon as fewer than five members stayed, and a majority of three is two.

**Fix.** The view records that [commits need three disks](../no-quorum-shrinks-by-itself.md#three-disks-until-an-operator-scales-down), until a drain leaves fewer than five members. Four nodes that are left keep four seats. A seat of five or fewer is dropped only once the homes have merged all that it took.

**Test.** `CopiesStoriesTest#whatIsLeftOfFiveNodesTakesNoRecordOnTwoDisks` failed before. The two tests after it check what must go on working. No scenario of the log voids its checks.

**Cost.** Three nodes that are left of five need all three for a post or the start of a saved entity. Dropping a spare takes one more step. The saved view has two more fields, so the data folder's format is 8.
