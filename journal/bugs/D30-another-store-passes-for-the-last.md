# D30. Another store passes for the last one after a power cut, or in a running node

**Found by** a model review of the fix of [D28](D28-a-replaced-store-is-put-back-unnoticed.md), by reading.

**How it showed.** Only in tests of the store. A former store that was put back went unnoticed if `state.identity` was empty, as a power cut can leave it. It also did if a running node found it on opening its store again after a failure. The node then vouched for a disk that lacked writes.

**Cause.** The file was not synced, and an empty one was taken for none. A running node compared only the counts of commits.

**Fix.** The file is synced before the store is used, and one that is empty or unreadable matches no store. A running node remembers the identity, and takes a store with another for damaged.

**Test.** `RocksStorageTest.soIsItIfTheNoteOfTheNewOnesIdentityIsTorn` and `anotherStoreThatIsFoundAtAReopeningIsDamagedHoweverFarItHasCome` failed without the fix. No test cuts the power, so none covers the sync itself.

**What failed on the way.** Nothing.

**Cost.** One sync for each new store. After a power cut in that very write, the folder counts as another disk. For reads of these files that fail, see [D40](D40-a-failed-read-lets-another-store-pass.md).
