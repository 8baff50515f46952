# D3004. A start on a full disk has the next one set sound logs aside

**Found by** a model's test of full disks on real nodes. It was never released.

**How it showed.** Two of three nodes with full disks called their logs damaged, and set them aside.

**Cause.** Since [D1081](D1081-a-node-with-a-full-disk-cannot-start.md), an opening on a full disk does not flush. It then tells each family that has nothing in the write-ahead log to skip that. The check before an opening read only the default family, so RocksDB passed over the log, and the last synced writes seemed lost.

**Fix.** The check opens all families.

**Test.** `BulkStorageTest#aStoreThatWasOpenedWithoutAFlushIsNotTakenForDamaged`.

**Cost.** The check holds the whole write-ahead log in memory for a moment, as the opening does after it.
