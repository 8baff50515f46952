# S401. After a power cut, a seat's unsynced write can outlive an earlier one

**Found by** a separate model review of the log's second thread, before it was in any release.

**Cause.** The store now writes batches while earlier ones wait for their sync. If RocksDB begins a new write-ahead log between two, a power cut may keep the new one and lose the end of the old. Recovery [does not notice](https://github.com/facebook/rocksdb/issues/12488) when that end is whole records.
If the lost batch had the rows of a confirmed page, and the next one deleted the page, this seat lost them. The simulator's disk keeps all unsynced writes or none, so it could not show that.

**Fix.** The store of logs opens with `track_and_verify_wals`, so recovery stops at the hole. RocksDB calls that option experimental. The other choice was to sync each batch before the next, which doubles the median latency at 100,000 posts a second.

**Test.** `UnsyncedWritesTest` puts such a folder together from a real store's files. It fails without the fix. No power was cut.
