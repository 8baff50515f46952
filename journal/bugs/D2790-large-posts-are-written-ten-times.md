# D2790. Large posts are written ten times

**Found by** the benchmark's `shapes/large-posts`, as part of [L2616](L2616-costs-that-outgrow-their-job.md).

**How it showed.** Posts of 1 to 8 kB were refused with idle cores, and about 40% of the load was carried.

**Cause.** A log's newest block lies in its head's row, so most large posts passed through RocksDB's log, a flush and compactions. And a stripe synced once for each shard, which is 350 kB on a small heap.

**Fix.** A quiet log makes an empty commit after a large block, so that its seats file the block before they seal it. A stripe that is behind gathers up to 1.9 MB for a sync.

**Tests.** `SettlingStoriesTest`, in which a post gave the table 3,286 bytes and now gives it under 225, and `SealingTest#aStripeThatIsBehindSyncsOnceForManyShards`.

**Cost.** One more commit for a post of over 1 kB that no other follows. [Six writes](../six-writes.md) has the figures and the options.
