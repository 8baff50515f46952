# D28. A store that had been replaced is put back unnoticed

**Found by** a model review of the fix of [S10](S10-a-disk-that-comes-back-undoes-a-remove.md), on real nodes.

**How it showed.** Three nodes in turn set a damaged store aside and refilled. Then an earlier backup of `state` alone was put back on each. A later write was gone, but `status` said "All is well", and the read was `byAllHomes`.

**Cause.** A rollback was told by the store's count of commits. A new store counts from the beginning, so the old one seemed to be ahead.

**Fix.** The data folder also notes the store's identity, in `state.identity`. A store with another counts as another disk.

**Test.** `RocksStorageTest.theStoreThatANewOneHasReplacedIsBehindIt` failed without the fix. In the review's story on real nodes, `status` now warns and the read is not `byAllHomes`.

**What failed on the way.** Nothing.

**Cost.** One small file. A power cut just after a store was replaced can make that count once more.
