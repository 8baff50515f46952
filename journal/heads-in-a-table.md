# Heads in a table, and sealing beside the writer

## The problem

One thread did all of a node's work on its logs: commits, the writing of their rows, reads of history and of records, merges and repairs. On thirty machines it was 99% busy in calm. After the loss of a zone, reads waited for 0.6 to 12 s, and 28,000 reopened rooms a node waited for their keys. Its cache had an object and an array for each name, and had grown to 900 MB.

## The design

| Part | Thread | What it does |
| --- | --- | --- |
| `Heads` | The writer | Decides on a commit from a row of `HeadTable`, and adds it to the journal and to its shard's `Changes`. Floors, merged entries and deletions go the same way, so it writes no row |
| `Entries`, `Sealer` | One for each of four stripes of shards | Applies a name's changes to its row with `Blocks`, which is unchanged. It seals a shard at a time, in the order of the names. It also runs history, the pages of merges, repairs and expiry |
| `SyncedHeads` | Three | Reads a record: its last synced change, or else its row |

The writer never waits for another thread's disk. It shares only a lock for each shard, which is held for work in memory. The stripes need no lock among themselves.

| Invariant | How it holds | Planted bug |
| --- | --- | --- |
| Fencing | A name has a row in memory while it has unsealed changes, and otherwise its row on disk is current. Names are compared whole, and hashed with a secret seed | `log-promise-ignored`, `log-unsealed-row-dropped`, `log-names-by-their-hashes` |
| No read shows what is not synced, and no row is ahead of the journal | All threads but the writer stop at the number that was last synced. A start that finds rows ahead reports damage | `log-read-before-the-sync`, `log-sealed-before-the-sync` |
| No read or merge misses a commit that came earlier | It begins once those are synced | `log-merge-overtakes-a-commit` |
| Keys in unsealed blocks | Every read of a name applies its unsealed changes first | The simulator's `records` and `durable-topics` |
| The journal drops only what rows have | A shard's pass ends after a sync of the rows | `log-unsealed-change-dropped` |
| A replay applies each change once | A row has the number that it has reached, and so has each shard | `log-sealed-twice` |
| What no replay would restore is synced before an answer | Answers about that shard wait for the sync, and others do not | `log-rows-answered-before-the-sync` |
| A missed block is noticed | A change that does not continue the last marks its name, until a stripe has seen it whole | `log-gap-overlooked` |
| A quiet node seals too | A change is due after a minute | `RetentionStoriesTest` |

**Memory** is a sixteenth of the heap. Three quarters of that, up to 320 MiB, hold changes, in chunks that are used again. Commits wait while those are full. The rest holds rows of 100 bytes and a name. Past that, rows of merged names go first, and then those that were not used of late. A name without a row costs its commit one read. What the tables leave holds `RowCopies`: each name's row as it was last written, so that sealing, promises and reads of records need no read of the disk. They are made only by writes, so a node that has just started has none, and nothing is dropped to make room for a new one.

## What each change gained

[One seat's load](../experiments/store-threads) at `thirty`'s density: 40,000 commits a second. The recovery adds 50,000 reads of records, 10,000 of history and 15,000 promises a second. Each row is one run on four cores of a machine whose other cores and disk were busy. The same build differed by an eighth in CPU from run to run, and the slowest 1% in calm by much more, so that is left out.

| Build | Calm: cores | Writer | Stripes | Recovery: cores | Writer | Stripes | Lookups | History: typical; slowest 1%, ms | Restart, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `9946d3e8` | 0.66 | 0.32 | | 1.6, and behind | **0.92** | | | **2,950; 3,630** | 5.1 |
| Table, stripes, paced sealing, the journal's files | 0.73 | 0.09 | 0.33 | 3.2 | 0.20 | 1.36 | 1.07 | 5.5; 63 | 1.9 |
| and one scan for many rows, and a longer round; twice | 0.90, 0.80 | 0.11, 0.10 | 0.39, 0.35 | 3.5, 3.4 | 0.24, 0.23 | 1.46, 1.43 | 1.29, 1.21 | 38; 613. 16; 277 | 3.2, 3.0 |
| and copies of rows, and the prefetch | 0.68 | 0.10 | 0.26 | 1.9 | 0.18 | 1.19 | 0.09 | 3.6; 51 | 2.7 |

So no thread is over a third busy, and reads no longer wait for seconds. **The store as a whole is no cheaper in calm.** In the gate's `busy` it took 31% of a node's CPU before, and 30 to 32% before the copies. With those, its threads took 0.62 cores where they had taken 0.72, and 0.53 in the old store, whose RocksDB had taken 0.15 more. On thirty machines a commit waited 4 ms for the store in calm where it had waited 70, with other changes too.

| Change | By itself |
| --- | --- |
| One scan for up to 64 rows, in place of a read of each | No gain above, where half of the rows in a range are wanted. In `busy` the reads fell from 5.3 to 3.6% of the CPU |
| Copies of rows | The last two rows above. In `five`'s recovery, reads of records fell from 7.0 to 0.8% of the CPU |
| The prefetch on the writer | 1.85 to 1.48 µs a commit, in turns within one run |
| Slices that follow the way between batches | With other changes, `five`'s oldest read fell from 1.6 to 0.3 s. A later run on a noisy host had 1.6 s again |
| The second page of a topic's keys follows their rate | By calculation, 36 records in place of 80 for `thirty`'s average room. Not measured |
| Scans that seal nothing | Four nodes of two cores with 266,000 rooms were all back 28 s after a restart, as before (27 to 30 s), on a busy machine and with no trained cache. The aim is 20 s |
| No search for the blocks of a log that has none | Not measured |

`bin/micro` in turn with `9946d3e8`, once, before the copies: 8,060 saves a second for 7,670, and 8.6 µs for a seat's commit for 8.3, of which 2.4 on the writer for 4.8. Reading all back took 5.0 s for 4.0.

An empty node of two cores fetched the heads and blocks of about 135,000 rooms in 50 s, beside the load. That was the first build, and took 25 s of its CPU. The run failed its audit for late signals of the death before it, on full cores, which was not traced.

### A dead node's seats on thirty machines

With this store, on cores that were full, the heirs' urgent merges had ended about 60 s after the death on the median node, and 75 to 80 s after it on the worst. That is read from `Merges.copying`, since the votes were not sampled. The repair as a whole had not ended after 90 s. Hedges made 900 repairs of spares a second, and each waited for its slowest home. Two starved nodes answered after 2 s, so all 512 places were always taken. An heir's shard had one turn in thirty, which by calculation is 30 of its 4,000 names a second. Homes and spares now have a line each. That change was not measured before this page was written.

## Options that were not built

- **Reading unsealed changes from the journal's files,** as first planned. Those are written past the page cache, so each change of a room would be a read of the disk.
- **A lock for each shard around all of its work.** A batch of commits touches most shards, so each would wait for some reader's disk.
- **One ring of changes, sealed oldest first.** It seals names in random order, and holds a whole round in memory where shards in turn hold half.
- **Rows without RocksDB's own log.** That log is 2.3% of `busy`'s CPU and a third of its bytes. But a repair's rows must be synced, and would then survive a crash without the sealed rows that they build on.
- **A column family for heads,** with filters that stay in memory. A read of a row without a copy takes 20 µs, and a third of that is the probing of filters. It needs a migration.

## Wrong guesses

- **That sealing could run at full speed.** After a minute all shards came due together, and took four threads at once. `SealingPace` now gives it a sixteenth of each stripe while it keeps up.
- **That a slice of 2 ms for reads would do.** On a full node the way back through the log's thread took ten times as long, so a stripe with 500 waiting reads was mostly idle. A slice is now as long as that way.
- **That a read of RocksDB costs 5 µs.** It costs 20 with a million names, so the first build spent a core on the records of a recovery, which the old cache had had in memory.
- **That a scan should seal the names that have no row yet.** A start knows that of no name, so it sealed its whole journal before it could vote. Scans now put those names in their places.
- **The tests of slow disks had counted each byte once.** With the simulator's 16 KB of memory, the old store put a page and deleted it in one write, so only the row reached the disk. No real node did that. `OverloadStoriesTest` now has a real node's memory on the same disks, and one more case with no memory and disks twice as fast.

## What stands in the way

This section and the next are as of `d9cf6ba9`. [Volumes](volumes.md) has what became of them.

- **Sealing through RocksDB** costs about 5 µs a commit, where the writer takes 1. Half of that is RocksDB's write, and its flushes and compactions come on top. Sorted files of our own took 1.3 µs a post in a model, but need their own collector.
- **A page of history costs about 90 µs,** most of it for a seek in every table of RocksDB. Filters do not help a scan.
- **A promise reads its head on the writer** unless there is a copy, and journals all of it again. A large saved state is so written twice at each opening.
- **A post without a position makes a reopened room read all of its history for the keys.** With an hour of it, that is by calculation 6 GB on each survivor of a lost zone. Rows of keys alone would be a twentieth of that, for one more row at each sealing.
- **A new home fetches its blocks a name at a time,** at nearly 200 µs each with its head.

## Replacing and erasing a record

This first design was not built; [another](edits-and-erasure.md) was. It needs no new field on disk today. Times and references lie in a record's payload, which the store does not read.

An edit or a deletion is a new record in the log's order. The store needs only two more things: to blank the payloads at some offsets, and to cut a log through an offset.

1. **The head carries the erasures,** as a list of offsets and one offset for a cut. So fencing, merges and backups bring them to every seat, also to one that was down.
2. **A seat applies them when it seals,** in `Blocks.onChange`. It writes zeros over the payload in its run, stray or head, and sets a bit in the record's length. Offsets, keys, weights and `bytesBefore` stay, so blocks still vouch for each other. A cut raises the slot's floor.
3. **Reads and repairs apply the head's list to each block that passes.** A seat that is behind may hand out a text, and nobody who has the later head shows or stores it.
4. **The holder drops an entry from the list** only once it is also in a record of the log, and all seats have said that they are whole and sealed beyond it. A seat that returns later fetches that record among its gaps, and applies it as it files it. So the store must know that one kind of record.
5. **The text is gone from the files** once the journal has overwritten its segment, within about two minutes, and RocksDB has compacted the run's blob file and flushed its own log. That compaction must be forced for the name's range, at most every few minutes, and bounds the time that can be promised.
