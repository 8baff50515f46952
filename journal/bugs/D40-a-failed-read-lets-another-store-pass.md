# D40. Another store passes for the last one if a small file cannot be read

**Found by** reading the fix of [D30](D30-another-store-passes-for-the-last.md).

**How it showed.** Only in tests of the store. A former store that was put back went unnoticed if its file `IDENTITY` was missing or could not be read, at a start and in a running node. So did a rollback if `state.mark` could not be read. The node then vouched for a disk that lacked writes.

**Cause.** A failed read was taken for no identity or no mark, which every store matches. RocksDB then restored its file, and the node noted that identity as its own.

**Fix.** At a start, a store counts as another disk if its identity, `state.identity` or `state.mark` cannot be read. A running node compares the identity again once RocksDB has restored it. If that read fails, so does the opening, which is tried again.

**Test.** In `RocksStorageTest`, `anotherStoreIsBehindEvenIfItsIdentityCannotBeRead`, `andItIsDamagedAtAReopeningEvenIfItsIdentityIsMissing` and `aStoreIsBehindANoteThatCannotBeRead` failed without the fix.

**What failed on the way.** Nothing.

**Cost.** After one failed read of such a file at a start, a sound folder counts as another disk, and `status` warns until `down` is given the last start. Nothing is lost.
