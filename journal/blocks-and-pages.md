# Blocks and pages

## The problem

An accepted post could be lost with its room's node. [A name's log](one-log-for-each-name.md) had only a head, so it needed records, and 100,000 a second of them on three nodes of four cores.
Among three nodes each stores every commit, and a row for each head and block had taken 45,000 to 59,000 a second on one core.

## The rules

1. **The newest block is part of the head.** So openings, merges and the model of heads needed no new rule. All older blocks are acknowledged, and need only be copied.
2. A block names the end of the one before it: an offset and its *author*, which each opening draws. A seat *files* a block only once such a name vouches for it, and keeps any other as a stray. So any seat may serve what it has filed, with no vote and no roster.
3. Homes fetch their gaps, and settle only once they have all below the heads that they merged. A spare offers its head to the homes, and drops what all three have.
4. A gap is given up only if a seat says that it has expired, or if no seat has it under one roster.

| Choice | What lost, and why. None of those was built |
| --- | --- |
| Each seat expires blocks by itself | A holder that commits a higher first offset: idle rooms would have to be started for it |
| At its budget a node has posts refused | Dropping the oldest would break the age that was promised, and an exporter's "at least once" |
| One full home is enough to refuse | Passing it over: it would fetch the blocks anyway, or never settle |
| In a group of three, a home that missed the last post gets it with the next post, merge or sweep | Comparing all heads after each cut. The promise there is two disks. The first form of the simulator's last check demanded three, and failed 2 of 400 seeds; it then demanded two, and [now three after a post or a sweep](durable-posts-at-speed.md#checks) |

## Dropping heads

A seat cannot just delete an empty head: a spare or an old disk may have the value before it, and a former holder may still write.
So each seat *sweeps* each shard once an hour. That is an opening of all its names at once, under a ballot that is an hour old. From then on an absent name stands for an empty head of that ballot.
It needs all seats, not a majority, or a value that no majority had could later look decided to a reader. A holder whose ballot is overtaken takes a new one at its next commit.
The sweep is not in the model. It gave [S240](bugs/S240-a-sweep-writes-over-the-only-copy.md) and [S242](bugs/S242-a-deposed-holder-goes-on-after-a-sweep.md).

## The layout

**The roofline.** A commit is about 370 bytes, of which 240 stay: 37 and 24 MB/s a node. Three writers got 1.7 GB/s from this disk together, and a sync of 80 KB took 1 ms. So the disk is not the limit; the CPU is.
Twelve cores give a post 120 µs. A bare segment had taken under 1 µs a commit, and pages in RocksDB 3 µs, both without an index.

One sync writes one row, a *page*, with all its commits. Each name's head and a *run* of its blocks are written seconds later, and the pages are then deleted.
Leaving the blocks in the pages would write them once. But history, repair and export would read a page for each post, and different retentions would need a collector.

These rows are three nodes on 8 cores of a busy machine, with 100,000 appends a second of 200 random bytes to 50,000 names, with no topics. Each is one run.

| Step | CPU a post, on all nodes | p99 |
| --- | --- | --- |
| Pages, in a RocksDB tuned as for shared state | 61 to 71 µs, of which compaction 11 to 22 and the collector 7 to 20 | 640 to 1,600 ms |
| Large values in blob files | 52 to 56 µs, of which compaction 1 to 2.4 | 82 to 194 ms |
| A name in memory is one array that is written over; pages have their own column family; a busy holder gathers for 2 ms | not measured apart | |

`bin/micro seat_commit_us` is one seat's disk work alone, on 3 cores of that machine, once each.

| Step | CPU a commit | On the store's thread | p50 | p99 | Opening again |
| --- | --- | --- | --- | --- | --- |
| As above | 6.3 µs | 4.9 µs | 15 ms | 207 ms | 3.8 s |
| Names are written in step with the journal, and the mark is not synced | 7.1 µs | 5.5 µs | 7.6 ms | 26 ms | 2.3 s |

Writing a name when its oldest page had to go looked even, and was not: all busy names came due together, every 7 s, in syncs of up to 18 MB. Over half of the store's thread is in Java, and the largest part of that is in finding the name's memory.
So a commit costs a seat about twice what bare pages do, and not the "few microseconds in all" that was aimed at.

**The whole chat**, `steady --durable --rate 380000 --cpus 0-11`, for 20 s after 25 on a quiet machine: 100,700 posts a second, with no violation.

| | p50, ms | p99, ms | Refused, of 2 million | Cores a node |
| --- | --- | --- | --- | --- |
| Before the last step | 191, 22, 40 | 6,816, 293, 256 | 399,819, 3,164, 0 | 3.6, 3.0, 3.3 |
| The same with recycled log files, gathering for 1 ms; dropped | 37, 36, 78 | 518, 326, 725 | 8,907, 0, 78,741 | 3.3, 3.3, 3.5 |

One run after the last step, on a busy machine and beside another cluster, took only 65,500 posts a second, with a p50 of 259 ms. So the p99 of 25 ms is missed, and that step's gain for the whole chat is not shown.

**A small disk.** On a file system of 1,000 MB, posts were refused at 573 MB of blocks and 770 MB of files, and taken again about 15 s after the first had expired. That needed [S243](bugs/S243-a-full-disk-stays-full.md).
With 180 MB of blocks in a steady state, the files took 400 to 600 MB. Nothing was run for an hour, or beyond a few gigabytes.

## The simulator

`records` is `logs` with blocks, readers and lists, in half of its runs with a sweep every few seconds.

| Planted mistake | First caught by seed |
| --- | --- |
| `write-back-without-block`, `any-block-filed`, `any-block-read`, `undecided-block-listed`, `sweep-of-one-seat` | 2 |
| `gap-given-up-early` | 4 |
| `spare-drops-at-once` | 44 |
| `smaller-group-counted`, in `logs` | 178 |

A group that steps before its homes have their blocks passed 200 seeds, whose histories are small. `RecordsStoriesTest` catches that, with 26 MB and slow disks.
Two of the first 500 fresh seeds left a needless block on a spare, which had filed its newest block for a commit that came to nothing. That is mended.
3,000 fresh seeds were then clean, of which 194 went beyond the promise and so lost their safety checks part-way. The model's `two-excused`, `three-excuse-one` and its mistakes of the read were not planted here.

## Review

A separate model review read the sweep, the store, the repair and the reads, and found S240 and S241. It found the later changes to the tests no less strict, and ran 80 fresh seeds each of `records`, `logs` and `notes`, which were clean. It ran nothing on real nodes.
