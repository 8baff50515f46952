# A commit among thirty

## The problem

On [thirty machines](thirty-machines-with-volumes.md) the log's one thread took 0.41 cores, and its tasks waited 1.7 ms in calm and 41 after a zone. A commit passed it three or four times. The samples of run 10 show where a commit's time went. These are milliseconds in calm, over 40 s:

| Nodes | Stolen cores | Wait for the log's thread | For the network's loop | Age of the oldest commit in the store | Of the sync | A round as holder |
| --- | --- | --- | --- | --- | --- | --- |
| The best three | 0.1 | 0.1 to 0.3 | 0.8 | 1.5 to 1.9 | 0.1 to 0.4 | 41 to 44 |
| The worst three | 2.0 to 3.3 | 37 to 71 | 28 to 30 | 49 to 72 | 1.4 to 3.7 | 265 to 323 |

**A starved seat was not slow at its disk.** Its commits' age matches the wait for the log's thread, node by node. That thread delivered them in bursts, the writer ran dry and ended, and only a step could start it again. So a commit waited twice for a thread that was nearly full: where a host takes half of the time, 0.41 cores are most of what one thread gets.

## Two threads, and no pass on a seat

| Option | |
| --- | --- |
| Lanes by shard | Each would send its own message to each seat in each beat, and wake for each round of reads. Reads and repairs would still be in line with commits |
| Decode commits on the network's thread | It has 0.41 cores too |
| **A protocol for the holder, and commits straight to the writer** | Built. The simulator runs it like any other protocol |

`HolderProtocol` opens and commits. `LogProtocol` keeps seats, reads, merges and repairs. The network's thread copies a frame of commits and promises into the writer's queue, without a lock. The writer decodes it and answers it, and keeps its thread for 250 ms after its last batch. The log's thread hears of a batch in a step, for which it is woken only if something waits.

| Invariant | How it holds now |
| --- | --- |
| A seat serves only its newest roster, and only while it votes | The writer asks an immutable `Votes` as it runs a request. That is replaced before any job that follows from the change is made |
| No job overtakes an earlier commit | Commits are counted as they are handed in, and a job waits until so many have ended |
| A holder knows the agreed time before it has opened a log | Nothing of a peer skips the line until its question for the time is answered |
| An answer goes on the stream of its request | Nothing skips the line until the log's thread knows of that stream |

A round also finds its links and spreads in a table for each roster, and late rounds lie in a timing wheel. Neither was measured by itself. The priority queue had taken 7% of the holder's thread after a zone.

| One run each, on different hosts | Run 10 | Run 12: the two threads |
| --- | --- | --- |
| Cores: the log's thread; the holder's | 0.41 | 0.11; 0.24 |
| Wait for the log's thread in calm; after the zone, ms | 1.7; 41 | 0.7; 8 |
| Wait for the holder's thread after the zone, ms | | 9 to 56 |
| A node with 3.3 to 3.6 stolen cores: wait for the log's threads; age of its oldest commit; its rounds, ms | 71; 72; 323 | 4 and 15; 36; 111 |
| A round on the best nodes, ms | 41 to 44 | 22 to 27 |

The writer ended after 10 ms in run 12.

## One batch for each beat

Messages leave on the streams' beat, which is 5 ms among thirty. The writer synced up to 500 times a second, and its answers then waited. On a beat of 3 ms or more, it and the holder now run one batch that ends just before each, and both threads nap between. `BeatLead` learns how early to begin: the holder misses one beat in a hundred, and the writer one in ten.

Four nodes of two cores had their beat forced to 5 ms, at about 3,600 posts a second each. Each ran once, and the second also has the writer's 250 ms.

| | Cores of a node | The store's threads | The holder's | A post: p50; p99, ms |
| --- | --- | --- | --- | --- |
| The two threads | 0.74 | 0.12 | 0.07 | 16.8; 35.3 |
| and one batch for each beat | 0.61 | 0.07 | 0.04 | 16.9; 36.4 |

Run 13 on thirty machines had this and the hedges below, beside others' changes. In calm a post took 44 ms and its slowest 1% 295, beside an echo of 3.9 and 33. The holder's thread took 0.19 cores, and a disk had about 850 writes a second. Both leads grew to a whole beat on noisy machines, so the holder's is now half a beat at most. That was not measured.

**Not built: the same in a recovery of a small cluster,** whose streams then keep to 5 ms too. By the profile of `zone` it would spare 3% of the cores, which is less than its runs differ.

**Not built: one phase for all nodes' beats.** An answer would be ready about when the next beat comes, so many would wait for a whole one.

## The writer starves next

In run 13, 45 s after the zone, the merges filled some survivors' cores. Their writers then got a quarter of a core, as any ready thread did, and their commits were 250 to 600 ms old beside a sync of 0.2. Every holder so had a backlog of 800 ms, and refused posts. The writer now gets a larger share of the cores, as the loops do, while its rounds take 10 ms and it waits for a core for a quarter of the time. That takes `CAP_SYS_NICE`. When this was written, only a test had shown that the share changes.

## Who stands in for a slow seat

Every node spent its whole budget of hedges, 450 a second, on whichever rounds were late first. Now the wait that earns a hedge grows from one to three times the rounds' patience as the budget runs out. A new round hedges at once if a seat has kept an earlier one waiting for so long. The simulator shows that such a round then takes no longer than usual. The gain on real nodes was not measured by itself.

**Hedges cannot mend the typical post there.** Six of thirty machines were slow, so half of all commits had such a seat. To pass them over takes 22% more requests, and each costs a handback too. The budget is 1% of the requests, and all retries together may add a tenth to the work. Nor would it mend the slowest 1%: those six machines also own a fifth of the rooms, and have a fifth of the clients.

A silent zone made commits [wait again and again](bugs/D2000-commits-wait-again-and-again-for-a-silent-zone.md). With the first half of that fix, `zone`'s worst second fell from 3.3 s to 856 ms.

## Slow disks

The story in which all five disks are slow allows 3.4 requests a commit, and had passed by its seed. Each row adds to the one before, with 8 to 16 seeds:

| | Requests a commit | Seeds that fail | With disks of 100 kB a second and a dead seat: seeds that lose names |
| --- | --- | --- | --- |
| Before | 3.23 to 3.60 | 5 of 8 | 6 of 14 |
| A seat is far behind only at five times the median seat's wait | 3.17 to 3.75 | 5 of 12 | |
| A failed seat is replaced only if it is far behind too | 3.04 to 3.46 | 3 of 12 | |
| Messages of 64 kB, and batches that shrink on a slow disk | 3.00 to 3.20 | 0 of 12 | 1 of 12 |
| The wheel, and a usual time without the wait for silent seats | 3.00 to 3.34 | 0 of 12 | 1 of 12 |

- **The replacements came through the spread.** A seat that had failed counted for no zone, so its rounds asked both spares, outside every budget. We had guessed the rule for seats that are far behind, and tuned that in vain.
- **A slow disk looked hung,** since it answered a batch of up to 4 MiB only as a whole ([D1670](bugs/D1670-a-burst-on-very-slow-disks-costs-names.md)). A disk whose syncs are slow keeps large batches, as it would otherwise lose most of its rate.
- Batches of 32 kB lost no name in 16 seeds. But sealing then took more of the disk, and in each of them some logs made too little progress.
- To wait 4.5 or 10 s before a replacement, in place of 3, gained nothing and cost names.

## What stands in the way

- **The slowest 1% is that of the starved machines.** On one of them a frame waits 18 ms for the network's loop and a message as long for a worker, and a post passes each several times.
- **After a zone, a group's three or four seats must all answer,** so one starved survivor delays all its shards.
- **The holder's profile is flat.** Encoding a commit for three seats is its largest part, at 0.025 cores among thirty. The writer's is misses of the cache in the table of heads.
- **Reads of records** still pass the log's thread twice and a thread of the store once. They are most of that thread's work in calm.
- **`busy` and `everyday` have a beat of 1 ms,** so one batch for each does not apply. In `everyday` two thirds of the holder's 0.1 cores are sleeping and waking.
