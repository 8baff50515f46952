# S29. A store whose file `CURRENT` names a missing manifest is never set aside

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** One bit of the number in `state/CURRENT` was flipped. The node tried to open its store every 2 s for ever, and never became ready.

**Cause.** The check for damage asked whether there was some manifest, and not the one that `CURRENT` names. RocksDB reports that as an error of the disk.

**Fix.** The named manifest must be there, or the store counts as damaged.

**Test.** `DamagedFilesTest.soIsAFileCurrentThatNamesAnotherManifest` failed without the fix.

**What failed on the way.** Nothing.

**Cost.** One more small read at each start.
