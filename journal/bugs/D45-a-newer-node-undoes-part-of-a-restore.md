# D45. A node that joined after the backup undoes part of a restore

**Found by** a tester of the operator's tools, on real nodes.

**How it showed.** Five nodes were backed up, a sixth was added, and 100 keys were deleted. The five folders were put back, and all six nodes started. 53 of the keys were empty again.

**Cause.** The sixth had the removals, and repair spread them. The guide said nothing of a node that has no folder in the backup.

**Fix.** The [guide](../../docs/operations.md) now says to move such a folder away first. The code is unchanged: to the nodes this looks like old folders beside a sound one, whose newer writes they must keep.

**Test.** None in the build. With the sixth folder emptied, the tester got all 100 keys back, in two runs of two.

**Cost.** One more step in a restore. Nothing stops an operator who leaves it out, but the backup is unharmed, so the restore can be repeated.
