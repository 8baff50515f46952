# S10. A disk that comes back after an empty one undoes a remove

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** A node with an unconfirmed add was started on an empty disk, and 40 s later on its old one again. The element that had been removed meanwhile was back.

**Cause.** The empty start had evidence that the old one had ended, so nothing waited for that. It answered the survey for its name, and the fences went.

**Fix.** That a start has ended does not show that its disk is gone. Unless its successor has the same data folder, or a copy with evidence, it is listed as not having handed over, also at a restart of the whole cluster.
Fences wait for that list ([S9](S9-a-rolling-restart-forgets-a-removed-node.md)).

A folder that is rolled back in place looks like the same folder, so the others must notice it (`RollbackDetector`). Each member counts up in a file every 5 s and reports the count once it is synced.
A start that reports less than was heard of its folder is not admitted until it has begun a new *lineage*, with which it counts as another disk, also after further restarts.

A folder notices by itself if only `state` is gone, empty or older. After each commit the store copies its sequence number to `state.mark`, beside its folder. A start that finds the store behind that begins a new lineage, and drops its mark of an orderly stop.

**Test.** `LateWritesTest`: `anAddOnADiskThatComesBackAfterAnEmptyOneDoesNotUndoARemove`, `norDoesItIfItsFolderWasRolledBackToAnOlderSnapshotAndThenForwardAgain` and `norIfTheNodeRestartedOnTheOlderContentInBetween`. Each failed without its fix.
`PuttingBackSomeFoldersTest.aFolderWhoseStoreWasMovedAwayCountsAsAnotherDisk` and `soDoesOneWhoseStoreAloneWasRolledBackOrEmptied` run real nodes; the second failed without the mark. After a rollback, `entity-writes` now gives up the listed starts before it demands that all fences go, as it does after an empty disk. No real file system was rolled back.

**What failed on the way.** At first counts were compared by name alone. A successor that had started from a snapshot got ahead of the original, which was then taken for rolled back, and stayed listed although it had handed over. `replaced-zone` found that, with the seeds 72006, 72031 and 72035.

**Cost.** After a disk is replaced or rolled back, `status` warns, and fences stay, until `bin/troupe down` is given the old start's id. One small synced write every 5 s on each node, and an unsynced one with each commit. A report has a field more, there is one more message, and the saved view has a new format; the old one is still read.

**Mended since** by [the horizon](../the-horizon.md). A rollback needs a restart, so the newer content is stale before any fence goes, and nobody need notice it. History 3 below is the loss of three disks. The rest of this page is from before that.

**Left then.** A rollback goes unnoticed if nobody has heard a count that the snapshot lacks: it was taken in the last 5 s before the node was last heard, or later; or all who heard it have restarted or are away. A rollback of `state` alone does only after a power cut, to a snapshot of the last half minute or so, for which `state.mark` was not written out yet.
If the newer content comes back later still, its unconfirmed add can undo a remove. `LateWritesTest.norDoesItIfItsFolderWasRolledBackInPlaceAndThenForwardAgain` shows that, and now passes.

**Why that is left.** Take three histories. In each, node A is cut off, and a kept process then removes an element of a set on the other side.
1. A crashes at the moment of the cut, and starts again.
2. A stores an unconfirmed add of that element, is rolled back to the moment of the cut, and starts again.
3. A, B and C acknowledge an add of an element that is not the removed one, are all rolled back to that moment, and start again.

Every disk and every message in 2 is as in 1, and in 3 as after a crash of the three. So either fences outlast every crash, or they go in 2 and 3.
Once they have gone, nothing says which element was removed. When A's newer content returns, it shows the same add in 2 and 3, since a disk does not know whether its copy was acknowledged. It must be dropped in 2, and in 3 it is the last copy in reach of an acknowledged write.
So a cure must keep the fences after every crash, until an operator says that no snapshot will come back.

That was built: only an orderly stop showed that a disk was whole. The test of what is left then passed, but every start that crashed stayed listed until `down`, and fences piled up without a bound ([S9](S9-a-rolling-restart-forgets-a-removed-node.md)).
Four fault tests failed, among them that of three homes which only crash, and those of nodes that hand over after a restart. A plain crash would have needed an operator, so it was taken out again.

A [narrower cure](../../experiments/fences-after-a-crash) was built too: a start after a crash holds back all fences, but only for a time, so that no operator is needed and their number has a bound.
With ten minutes, the test of what is left passed, but 4 of the first 20 seeds of `entity-writes` failed, as fences outlasted its patience. With one minute both passed.
In either case the same story brought the removed element back once the older content had run for that much longer. So it cures nothing, and would only have silenced the test. It was taken out.

To drop instead what a kept process wrote on a disk that is found to be rolled back, if no home has it, was not built. It would lose the acknowledged write of history 3, and any whose other two copies are away.

**Two rollbacks and a listed node.** One former member used to be excused however many members were in doubt, and a listed disk whose node had ended did not count as unasked. If the other two nodes of its write had been rolled back unnoticed, or had lost their stores, a read was `byAllHomes` without that write.
Now a listed node counts for as long as it and the nodes in doubt are three together. `FormerMembersTest.andOneWhoseOtherStandInsWereBothRolledBackUnnoticed` failed without that, in both its cases.
The cost: if two members crash together while a listed node still counts, `byAllHomes` is false, and they cannot be drained, until `down` is given that node. A power cut of the whole cluster makes every listed node count again. `status` asks for that `down` anyway.

**Review.** A separate model review read it before the counts were added, and showed that a rollback in place went unnoticed. Listing lost disks also kept `byAllHomes` false too often, which is mended; see [L1](L1-an-agreed-read-lacks-an-acknowledged-write.md).
