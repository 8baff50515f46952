# D2614. A restore from the wrong or uneven copies is called sound

**Found by** a model's reading of the journal.

**How it shows.** A restore from an older backup than the operator meant, or from copies of different ages, reports no loss. Unread counts may then include posts that it has lost. A save whose only copy is on a disk that returns after its seat was given up never comes back (S223), and no tool reads a store that was set aside (S220).

**Cause.** A backup has no manifest (D1890), and seats merged only from each other.

**The disk that returns was a loss,** and this page had first called it a feature. `status` advises to start such nodes before `accept-loss`, but only their shared state came back. Their saves and posts were deleted after that command, though they were sound.

**Fix.** While a shard's loss is on record and not accepted, a node that had no seat then gives all seats its heads, and the homes the blocks that they lack (`ReturnedShards`). A home takes those also where it has given a gap up. No log of the shard runs until then, so nothing newer is replaced. `accept-loss` waits for that, and refuses after 15 seconds. A store that was set aside as damaged is now [rescued](D2582-damage-to-a-table-sets-a-store-aside.md) too.

**Test.** `ReturnedSeatStoriesTest`, `SavedStoriesTest#aSeatThatWasGivenUpAndComesBackKeepsTheOnlyCopyUntilTheLossIsAccepted`, and the case `given-up-disk-returns`.

**Cost.** A new question, which waits for version 10. After a recorded loss, each node without a seat reads one page of each such shard. A gap that a home has given up before the disk came back stays in `status` until `accept-loss`, although it is filled.

**Before `finalize`** such a node returns only what it hands back if it becomes a spare, as in 0.1.0. So finalize first, if all nodes are upgraded. The first form of the fix held that back too, and a model's test on real nodes lost 36 posts where 0.1.0 lost 2. One condition now decides both. Without the hold, one run lost 10, all signalled; that difference was not traced.

**The rest loses nothing that was confirmed.**

- The promise is that a restored cluster has what was acknowledged before *its* backup. An older backup keeps that, and nothing in the folders says which one the operator meant.
- Copies of different ages have all that came before the oldest. A later hole is signalled: history says `lost`, and subscribers get a gap. That `summary` counts such a hole is in its Javadoc.

A command that writes a manifest would still be useful.
