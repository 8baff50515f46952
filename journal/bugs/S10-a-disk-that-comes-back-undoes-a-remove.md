# S10. A disk that comes back after an empty one undoes a remove

**How it showed.** A node with an unconfirmed add was started on an empty disk, and 40 s later on its old one again. The element that had been removed meanwhile was back.

**Cause.** The empty start had evidence that the old one had ended, so nothing waited for that. It answered the survey for its name, and the fences went.

**Fix.** That a start has ended does not show that its disk is gone. Unless its successor has the same data folder, or a copy with evidence, it is listed as not having handed over, also at a restart of the whole cluster.
Fences wait for that list ([S9](S9-a-rolling-restart-forgets-a-removed-node.md)).

**Test.** `LateWritesTest.anAddOnADiskThatComesBackAfterAnEmptyOneDoesNotUndoARemove`.

**What failed on the way.** Nothing.

**Cost.** After a disk is replaced, `status` warns, and fences stay, until `bin/troupe down` is given the old start's id.

**Left.** A folder that is rolled back in place, or of which only `state` is deleted, looks like the same folder. If its newer content comes back later still, that can undo a remove.
`LateWritesTest.norDoesItIfItsFolderWasRolledBackInPlaceAndThenForwardAgain` shows that, and is expected to fail. No cure was built: nothing tells the start on the older content from one after a crash, so only fences that stay for good would cover it.

**Review.** Someone who did not write the fix read it, and showed what is left with that test. Listing lost disks also kept `byAllHomes` false too often, which is mended; see [L1](L1-an-agreed-read-lacks-an-acknowledged-write.md).
