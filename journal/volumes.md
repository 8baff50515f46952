# Volumes

## The problem

After [heads in a table](heads-in-a-table.md) the writer was cheap, and the store was not. On thirty machines it took 0.92 cores a node in calm: 0.19 for the writer, 0.21 for sealing, 0.20 for RocksDB's threads, and most of the rest for repairs of hedges. On six machines its cost doubled within two minutes. The native profile showed that RocksDB's cost followed bytes and not rows: pages of the cache, checksums without the processor's help, and compression. It wrote each byte to its log, to a table or blob file, and again in compactions.

## Options

| Where a post ends up | Why not, by counting |
| --- | --- |
| In the journal, with back-pointers | It is the only way to write it once. But a page of 50 posts is 50 dependent reads past the page cache, a reopened room needs about 30, and copying a shard reads the whole journal. A post takes 390 bytes there, and 200 in a volume |
| Ingested tables | A model took 9.1 µs a post, against 8.3 for rows |
| Rows without RocksDB's log | It spares a third of the bytes, and nothing of the growth. Repairs would need a journal of their own |
| Heads in files of our own too, folded into rows every few minutes | About 0.03 cores better than what was built, for a second recovery |
| **Sorted once, into files that only grow; RocksDB keeps heads and outlines** | Built. A post is written twice, and never again while all logs have one age limit |

## The design

A pass over a shard appends each name's payloads to its stripe's *volume*, in the order of the names. A run's row has their place, their checksum, and an *outline* of 14 bytes a post: offsets, times, keys and lengths. A last run under 1 kB waits in the head's row, so a quiet room's history takes a read for four posts, and not for each.

| Finding at a start, or at a read | Meaning |
| --- | --- |
| A volume without a row, or longer than its row says | No row has pointed to those bytes. They are removed |
| A volume that is missing or too short | Damage, unless nothing in it is live |
| Payloads with a wrong checksum | That run is [fetched again](bugs/D2030-a-changed-bit-sets-a-whole-store-aside.md) |
| Labels that lead astray | Damage |

| Invariant | How it holds | Planted bug |
| --- | --- | --- |
| A row points only to synced bytes | The draft is written after the volume's sync. Another thread does that sync, and the stripe only reads meanwhile | `volume-not-synced`, `volume-answered-before-the-sync` |
| Bytes go only once no row can point to them | The table is synced before a wipe or a deletion | `volume-wiped-too-early`, `volume-deleted-too-early` |
| Changed bytes are noticed | A CRC32C in the row | `volume-checksum-ignored` |
| What is erased or dropped leaves the files | A row notes each extent to wipe, and each purge that is due, in the same write as the deletion | `volume-never-wiped` |
| Memory's copies of the newest runs are the table's | Each change of a run forgets them, and a move marks the old volume | `volume-moved-run-remembered`, `volume-rewritten-run-remembered` |

**Room.** A volume has 32 MiB. It is deleted when empty. Its live runs move when they are less than half of it, or seven eighths on a full disk, or a day after something in it has expired. Wiping expired extents in place would double the writes.

**Purges.** Heads and strays still have texts, so RocksDB's family of those is compacted when one must go: at most every five minutes, and for at most a twentieth of the time. With very much saved state that takes longer than the manual's 15 minutes: by calculation from about 10 GB a node. Blob files are no longer written, since one stays until all its values are gone. So large saved states are now copied by compactions. That cost was not measured.

**Old folders.** The first start moves all rows but runs into a family of their own, in batches that a crash may interrupt. Old runs are read where they are, and expire there. The first purge copies all of them, as does each later one that concerns an old run, so it needs as much free room and does not begin without.

## What each step gained

[One seat's load](../experiments/store-threads) at `thirty`'s density: 40,000 commits a second to 200,000 logs, beside 800,000 records. Each row is one run on a machine whose other cores and disk were busy. The first two had two cores and 60 s, and the others four cores and at least 150 s, which is harder on compactions. In calm, 400 reads of history a second are 0.07 of the stripes' cores at first, and 0.04 in the last row. So sealing with RocksDB went from about 0.24 cores to 0.11. A start replays twice as much, and is a second slower.

| Build | Stripes | RocksDB | Writer | Bytes on disk a commit | Recovery: stripes | Restart, s |
| --- | --- | --- | --- | --- | --- | --- |
| `d9cf6ba9` | 0.22 | 0.087 | 0.11 | 1,092 | 0.96, and behind | 3.6 |
| Volumes alone | 0.23 | 0.126 | 0.12 | 1,041 | It stalled for 29 s | 10.8 |
| and two families, no compression, the sync on another thread | 0.20 | 0.058 | 0.11 | 1,080 | 1.03 | 2.7 |
| and packed entries, rounds of a minute, a prefetch for sealing | 0.16 | 0.021 | 0.09 | 684 | 0.76 | 3.8 |
| and copies of the newest outlines, and cheaper decoding; records had lost their copies | 0.15 | 0.019 | 0.09 | 679 | 0.75, and 0.8 for records | 4.8 |
| The same with room for those, and a heap of 26 GB for 16 | 0.14 | 0.022 | 0.12 | 680 | 0.58 | 4.7 |

The third row's changes were not measured apart, nor were the fourth's. The writer's last figures include a prefetch that the real seat already had.

| Change | By itself |
| --- | --- |
| Packed entries | 80 bytes beside a post's record for 165, on the wire, in the journal and in memory |
| Sealing from the blocks alone, numbers read from an array, and half of the memory for tables and copies | In `busy` at half its rate, sealing went from 0.153 to 0.126 cores. A third of the rooms still had no copy |
| No comparison after a restart for a log that has deleted nothing | It had taken 3.1 of a node's 60 core-seconds. Four cold nodes of two cores were live after 28.8 s for 29.8, once each, with the profiler |
| A count in place of a list of answers; the backlog measured each 80 ms | Not measured. By the profile of thirty machines, at most 0.03 cores |
| [Small commits as one array](../experiments/packed-commits) | At one or two commits a message, encoding and decoding took 15.6% of the log's thread for 15.0%. It is not in the product |

**At full size,** once each. The third column was taken before the copies had room, and on a run with eight starved hosts.

| Cores a node on thirty machines, in calm | `d9cf6ba9` | Volumes alone | With all the steps above | Aim |
| --- | --- | --- | --- | --- |
| The store with RocksDB | 0.92 | 0.91 | 0.63 | 0.35 |
| of it sealing and RocksDB's threads | 0.41 | 0.45 | 0.23 | |
| The log's thread | 0.41 | 0.43 | 0.43 | 0.2 |
| MB a second to disk, roughly | 70 | 80 | 45 | |

Of the 0.63, reads of rows that had no copy took 0.13: those nodes have heaps of 17 GB, and a sixteenth of that was too little. The store now takes a twelfth, which was not measured there. In `busy`, from volumes alone to all steps, a post went from 81.7 to 74.3 µs and its p99 from 23.8 to 20.1 ms, with others' changes too. The store's threads fell from 0.70 to 0.61 cores of that.

## Keys

A post without a position makes its room read all stored keys. They now come from the outlines, joined into one block for each run: no volume is read, a key takes 14 bytes of disk where it took 240, and about 17 on the wire where it took 60. With an hour of history that is by calculation 0.35 GB for a survivor of a lost zone, not 6. An opening's recent keys and a returning reader's last posts come from memory, which has the outlines of each log's last 40 posts or so.

**The owner still keeps 24 bytes for each key.** At `thirty`'s rate its share of the heap is full after an hour and a half. From then on such posts read their room's keys again and again. Fingerprints of 16 bits would last 13 hours, so they would not reach a day either. What would is a filter for each thousand keys that the seats store, and that an owner fetches whole. It is not built.

## Wrong guesses

- **That taking the payloads out would do.** RocksDB's share grew. Heads that change each round lay in one family with all records and outlines, and each compaction rewrote those.
- **That a stripe could wait for its own sync.** On a busy disk, reads and then commits stood behind it.
- **That a `ByteBuffer` reads packed numbers quickly.** They made decoding dearer than before, until an array took its place.
- **That a run expires as a whole.** A quiet room's run may span months, so what has expired is cut off it.
- **That the rest of a trimmed run could be left to expire.** Its old extent also had the posts that stay, so an erasure missed them (D1940).
- **That two stories were broken by the new timing.** Both passed only by their seeds, before it too. One was [S768](bugs/S768-openings-are-given-up-on-slow-links.md). In the other, all disks are slow at once, and a commit took 3.15 to 3.48 requests over four seeds, where the test allows 3.4.

## Not built

- **Several commits in flight for one log.** A block is filed when the next vouches for it, so a holder builds only on what is acknowledged. A second commit would have to carry the first again, and seats would then hold blocks that overlap. One room took 6,000 posts of 8 kB a second at a median of 3.3 ms and a p99 of 25, on eight busy cores. A commit takes all that waits, so the bound is about 2 MiB a round.
- **Rooms on one of their homes,** which would spare a third of the log's messages. Applications choose where an entity starts, and so does `thirty.json`.
- **Ids in place of names.** A name is about 18 of a commit's 320 bytes.
- **Deleting `Rounds`.** On thirty machines a step waits 3.6 ms for the log's thread, and the writer's own answers spare each commit one such wait. That is inferred, and was not compared.

## What stands in the way

- **The log's thread** spends its time on cold objects: about ten for each commit on the holder, twice, and five messages for each seven commits among thirty nodes. No part is over a sixth of it. Halving it needs fixed partners, or a table in place of a holder's objects.
- **The writer** takes 2.2 µs a commit in `busy`, most of it misses of the cache, since each shard has chunks of its own. One ring for all would spare those, and halve the round.
- **Large posts.** `shapes/large-posts --durable` carries 42% of its load: 100 MB a second at 460 µs a post. A head's row has the newest block, and with 4.5 kB a post a round lasts seconds, so most posts pass through RocksDB after all, and their rows are too large for copies. The newest block's payload would have to lie in a volume too. Then the writer and the readers of heads must read volumes, while a stripe moves them. It was not compared with `d9cf6ba9`. [Later runs](merging-once.md#large-posts) show that the disk bounds it.
- **The shards' monitors** are inflated, and with compact object headers each first entry calls the runtime: 0.02 cores on thirty machines. Other locks would spare that.
- **A restart of all** is bound by CPU on two cores: the store takes a third, mostly in three scans for merges and a read for each promise, and the compilers a quarter. [Most of those scans are gone](merging-once.md).
