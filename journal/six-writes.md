# Six writes

## The problem

`shapes/large-posts` offers 238 MB of posts a second to three nodes, which carried about 40% of it. Each byte was written ten times: to three journals and three volumes, and four times more by RocksDB. A log's newest block is part of its head, and a round of sealing lasts seconds at that rate, so most posts were some log's newest when their shard was sealed.

Six is the least for this store. Three would need [posts that stay in the journal](volumes.md#options).

## Options

| | Outcome |
| --- | --- |
| The newest block's payload in a volume | Not built. It is a new folder format, and the writer would read volumes while a stripe moves them. Unless the run then took over that extent, it would still be 7.2 writes, by counting |
| An empty commit 50 ms after a block of over 2 kB, with a timer for each log | A prototype: 7.5 to 7.8 writes |
| **The same after 20 to 40 ms and from 1 kB on, with one timer for all** | 6.2 to 6.3 writes. The two differences were not measured apart |

The empty commit vouches for the block, so the seats file it, and it goes from the journal to a volume. Nothing rests on it: logs have always made such commits, for amendments, marks and renewals. A commit has all of the head again, so a log whose saved state outweighs the block makes none.

One thing shows. A log's size counts the newest block only once another follows. So a log of large posts keeps what its limit says, and no longer one post more.

And one thing broke. A repair judged a gap's bytes by the head's block, which is now often empty. So too many transfers ran at once on a slow link, and an added node was sent 1.8 times its share (`SlowLinkStoriesTest`). It now takes the mean of the log's records.

## What each change gained

| Run | Writes of a byte | Carried |
| --- | --- | --- |
| Before: three nodes of five cores on one disk | 10.4 | 40% |
| The empty commit, at a sixteenth of the size on three cores. Small pages are padded more | 6.6 | 99.5% |
| The same at three eighths, on nine cores and a disk that others used | 6.2 | 69% |
| and gathering | 6.3 | 69% |
| The empty commit, on three machines of eight old cores with a disk each | 6.27 | 61% |
| The empty commit, as in the first row | 7.3 | 48% |
| and gathering, on another machine | 7.4 | 50% |
| The same with the files in memory, for 15 s | | 100%, at a p99 of 39 ms |

Each ran once. The runs at full size are counted by the disks, and the others by the threads' `write_bytes`. The three on one shared disk at full size, and the two on nine cores, failed their audits on refusals.

**A disk that is full gets more writes.** The empty commit then waits half a second too, and a busy room's newest block is large. With a sixteenth of the size and disks that were held to half of that load, heads' rows were 4.8% of the posted bytes. By counting that makes 6.8 writes. The rest of the 7.4 is not traced.

**Gathering.** On those three machines the slowest node's memory for changes was full. With a heap of 4 GB a shard has 350 kB, and its stripe synced after each. Now a stripe that is behind goes on to the next shards first. These are [one seat's store](../experiments/store-threads) alone, at the full rate with that memory, on files in memory with a delay for each sync:

| A sync takes | | Syncs of volumes a second | Carried | Typical commit, ms |
| --- | --- | --- | --- | --- |
| 2 ms | Before | 390 | 100% | 1 |
| | After | 102 | 100% | 3 to 4 |
| 8 ms | Before | 310 | 94% | 118 to 139 |
| | After | 100 | 100% | 3 |

**Safety.** With an empty commit after every block, 90 fresh seeds of `durable-topics` passed, and so did the stories of edits and erasures. Of 60 of `expiry`, one failed in the way of [S2576](bugs/S2576-an-erased-early-post-comes-back.md), which was open and failed 5 of 160 without. After that fix, 100 passed. On three real nodes with large posts, a kill and a restart, all 3,120 rooms were read back whole.

## The flood

On 32 cores the flood accepted 11% less than its best, and calm was back after 1 s. All of that deficit lay in ten seconds, from 13 s into it: cores were idle, the disk was busier, and commits waited 400 ms in the store. Outside them it was within 5% of its best.

Four seats' stores alone on one disk, at 170,000 commits a second each, stalled in the same way. The disk's counters showed why. After about 12 s at 650 MB a second its flushes took 1.3 to 8 ms in place of 0.3, and it gave only 400 to 500 MB a second. The first compactions came into that, with a gigabyte of discards. One seat alone had no stall.

A third of the burst was zeros for the journal's new segments ([D2791](bugs/D2791-a-flood-writes-its-journal-twice.md)).

| Four seats, for 30 s | MB a second for each, in the first 14 s | Carried |
| --- | --- | --- |
| Before | 154, 151, 154 | 95%, 91%, 100% |
| Without the zeros | 104, 103 | 99%, 98% |

Others used that disk too, so the bytes are the firmer figure.

| The whole flood, once each, on two machines and with others' changes between | Accepted a second | Below its best | Calm after, s |
| --- | --- | --- | --- |
| Before | 209,000 | 11.2% | 1 |
| After | 232,000 | 13.6% | 2 |

So the aim of 10% is missed. The store stalled for four seconds in place of ten, and the best rose from 236,000 to 269,000.

**What refused work costs.** At a fifth of the size, on four nodes of two cores, half of the posts were refused. The benchmark's own threads, which make each post and ask the door, went from 0.10 cores to 0.24 for eight times the posts. That is 7% of a node, of which refused retries were about a seventh. Retries ended 3 s after the flood.

The best seconds came about 20 s into the flood, there and in the last run at full size, and were an eighth above the earlier ones. That is when `retry_after_ms` has outgrown the clients' patience, so that retries cease, and also when the compiler has calmed down. Which of the two it is, is not traced.

**Wrong guesses**

- **That a backlog outlasts the flood.** That small run was calm only after 21 s. But its p99 was back after 4 s. Then two ordinary young collections, of 96 and 79 ms, each spoiled a second, and the report counts until the last second above twice the calm p99. The earlier 22 s at full size, on a host that took 6% of the cores, may be the same. Its seconds are gone.
- **That sealing falls behind.** The four seats' memory for changes was never full.
- **That the compaction causes the stall.** In the run with the disk's counters, the stall began four seconds earlier.

## What stands in the way

- **Cores, on those three machines.** At 61% of the load 5.9 of their 8 cores were busy: 4.5 for the node, and the rest for the tunnels of their network. So all of it would take over nine. The disks were busy for 40% of the time.
- **One disk for three nodes** took about 880 MB a second, where six writes of the whole load are 1,430.
- **Fresh pages.** The store's largest cost there was 0.45 cores in which the kernel cleared pages for the volumes' cache, on a machine that had just started. Direct writes would spare that, but recent history would then come from the disk, and a stripe would wait for each write.
- **The door** never sees calm in this shape, which has no ramp. So it aims at 15 ms for a probe, which waits in the streams behind 2 MB of posts. It refused with two cores idle.
- **One room** takes 111 to 128 MB a second, for its [one commit in flight](volumes.md#not-built). That is unchanged. `shapes/busy-room-of-large-posts` offers its room a tenth of that. On four cold nodes of two cores it lost nothing, but failed its audit: readers were up to 20 s behind after the kill, with idle cores and empty queues in the store. That is not traced.
- **A shared disk, in a flood.** Four seats still write 440 MB a second.
