# D42. A damaged store cannot be set aside if its folder is a mount point

**Found by** a model review of the operator's tools.

**How it showed.** A node whose `state` was a volume of its own stored nothing after damage, until an operator emptied that.

**Cause.** A store was set aside by renaming its folder, which the system refuses for a mount point.

**Fix.** If the renaming fails, the files are moved to `state/damaged-TIME`. `CURRENT` goes first and the mark last, so what an interruption leaves is damaged too, and is set aside in turn.

**Test.** `RocksStorageTest.aStoreWhoseFolderCannotBeRenamedIsSetAsideWithinIt` failed without the fix. It uses a name that is too long to extend, as a test may not mount. On a real mount point, a store was set aside twice outside the tests. No test interrupts the move.

**What failed on the way.** Nothing.

**Cost.** The damaged files take room on that volume until they are deleted.
