# S1022. Blocks that no seat has are given up in silence

**Found by** a model's test of damaged disks on real nodes.

**How it showed.** Three nodes of five had a flipped bit in each blob file, and set their logs aside one after another. 708 of 2,400 accepted posts were gone, no loss was recorded, and `status` said that all was well. Three disks are beyond the promise, but the silence is not.

**Cause.** Only a merge recorded a loss, and only if too few seats voted. A seat votes once it has the heads, and dropped its `LossMark` then, long before it had the blocks. `Repair` gave up what nobody had, without a word.

**Fix.** The mark stays until the blocks are back, and each answer to a fetch carries it. If nobody has a gap, and the seats that are marked or declared may have had all its copies, the home waits until the view records the loss. That is the merge's own rule. To record every such gap lost: the sweep of an abandoned log can leave one too, and a false loss begins new epochs.

**Test.** `RecordsStoriesTest#blocksThatAreLostWithOneDiskAfterAnotherAreOnRecord` failed without the fix. With two disks it demands that nothing is lost or recorded. On real nodes, the same damage lost 659 posts, and `status` warned of six shards. A topic that stayed open kept its epoch, and gave no position twice.

**Cost.** One more field in each answer to a fetch. One bad bit still costs a node its whole store of logs.
