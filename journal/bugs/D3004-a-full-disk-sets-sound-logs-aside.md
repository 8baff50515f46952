# D3004. A start on a full disk has the next one set sound logs aside

**Found by** a model's test of full disks on real nodes. It was never released.

**How it showed.** Two of three nodes with full disks called their logs damaged, and set them aside. With all three in their reserve and two crashes, all 48 posts were gone.

**Cause.** Since [D1081](D1081-a-node-with-a-full-disk-cannot-start.md), an opening on a full disk does not flush. It then tells each family that has nothing in the write-ahead log to skip that. The check before an opening read only the default family, so RocksDB passed over the log, and the last synced writes seemed lost.

**Fix.** The check opens all families.

**Test.** `BulkStorageTest#aStoreThatWasOpenedWithoutAFlushIsNotTakenForDamaged`, and the cases `full-disks-set-logs-aside` and `restart-in-the-reserve`.

**Cost.** The check holds the whole write-ahead log in memory for a moment, as the opening does after it.

**Going back.** 0.1.0 has the old check. A node that goes back within seconds of such an opening, before its next flush, sets its logs aside and fetches them again.
