# D45. A node that joined after the backup undoes part of a restore

**Found by** a tester of the operator's tools, on real nodes.

**How it showed.** Five nodes were backed up, a sixth was added, and 100 keys were deleted. The five folders were put back, and all six nodes started. 53 of the keys were empty again.

**Cause.** The sixth had the removals, and repair spread them. The guide said nothing of a node that has no folder in the backup.

**Why the nodes cannot mend it.** Take two runs. In one, an operator puts back five folders to undo a mistake. In the other, five disks are lost and replaced from the backup, and the sixth has the last copy of writes that were acknowledged since. Every disk and every message is the same in both. The first needs the sixth node's newer writes dropped, and the second needs them kept. Whatever the nodes decide is wrong in one run, so they take the choice that destroys nothing: the backup is unharmed, and the restore can be repeated.

Only the operator can tell the runs apart. The [guide](../../docs/operations.md) has that done by moving the newer folder away. A command that marks a restore would be another way to say so, and nodes could refuse to start until they are told. Neither was built.

**Test.** `PuttingBackSomeFoldersTest.aRestoreHoldsBesideANodeThatJoinedAfterTheBackup` is expected to fail. With the sixth folder emptied, the tester got all 100 keys back, in two runs of two.

**Cost.** One more step in a restore. Nothing stops an operator who leaves it out, and `status` exits with 0 then.
