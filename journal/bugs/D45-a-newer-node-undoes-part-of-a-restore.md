# D45. A node that joined after the backup undoes part of a restore

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** Five nodes were backed up, a sixth was added, and 100 keys were deleted. The five folders were put back, and all six nodes started. 53 of the keys were empty again.

**Cause.** The sixth had the removals, and repair spread them. The guide said nothing of a node that has no folder in the backup.

**Why the nodes cannot mend it alone.** Take two runs. In one, an operator puts back five folders to undo a mistake. In the other, five disks are lost and replaced from the backup, and the sixth has the last copy of writes that were acknowledged since. Every disk and every message is the same in both. The first needs the sixth node's newer writes dropped, and the second needs them kept. Whatever the nodes decide is wrong in one run, so they take the choice that destroys nothing: the backup is unharmed, and the restore can be repeated.

**Fix.** Only the operator can tell the runs apart, and now has a way to say which it is. A [restore](../../docs/operations.md#backup-and-restore) gives the cluster a new name, and `bin/troupe restore` passes each folder of the backup to that name (`Ownership`).
Nodes have always turned away a cluster of another name, and refused its folders. So no newer folder gets in, whenever it turns up and whether or not the operator knew of it, and it is left unharmed. A folder of the backup that was not marked does not start either.

The name is a setting and no mark in the folder alone, since a node with an empty folder must know which of the two clusters to join.

**Test.** `PuttingBackSomeFoldersTest.aRestoreHoldsBesideANodeThatJoinedAfterTheBackup` was expected to fail while there was no such step. It now takes that step, and asks the same of the keys: with the sixth node running on its folder under the old name, refused under the new one, and started on an empty folder.
`FoundAndRestoreTest.onlyAStoppedNodesOwnFolderIsMarkedAsRestoredAndOnlyUnderANewName` tests the command.

**What failed on the way.** Nothing. At first the guide only said to move the newer folders away.

**Cost.** Two more steps in a restore, and a new name for each. Folders that are put back without them count as lost disks, as in the second run, and nothing can warn of that.
A backup from before a restore needs the mark again. Newer nodes that are left running under the old name can go on as a cluster of their own. No format or protocol has changed.
