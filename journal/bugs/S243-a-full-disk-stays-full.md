# S243. A nearly full disk refuses posts for good

**Found by** filling a small file system with [a log's blocks](../blocks-and-pages.md), before any release had them.

**How it showed.** All posts had expired, and their 700 MB stayed. RocksDB frees room as it compacts, and compacts as it is written to. Its `suggestCompactRange`, which was meant to help, did nothing.

**Fix.** While room is short, files are compacted by their age.

**Test.** `BulkStorageTest#whileRoomIsShortDeletionsFreeItWithoutFurtherWrites`.
