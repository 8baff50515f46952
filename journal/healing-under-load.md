# Healing under load

**The problem.** After the 30 s cut of `workloads/partition.json`, replicas took 20 s to agree, and on 120 machines 5.7 s. P4 allows 3.
Our estimate blamed 110,000 facts a node on one thread, and our plan was more threads. Figures are single runs on a shared machine.

## What a profile said

In the 8 s around the heal the store's thread got half a core, since all four were busy. **Repair had a sixth of that.** It waited in one
queue behind the writes of returning sessions, three times for each pull. And a fact took two reads and three writes of RocksDB, each a
search of a skip list that missed the cache. More threads would have had no cores to run on.

## Making a fact cheap

| Option | |
| --- | --- |
| One entry for each small key | Still a read and a write for each fact. Not built |
| A log, applied to the table later | Putting the work off hides which row a write replaces, and which subscriber a removal concerns. Not built |
| Rows as objects on the heap | 1.2 million rows would add some 600 bytes to each Tidewire process. Not built |
| **Recent rows in a tree outside the heap, made durable by a log** | Chosen. A commit is one entry of RocksDB for each shard. Rows get entries of their own only when memory runs short |
| The same, with a hash table of keys in front | A third faster, but listing keys would have to visit every row. [Taken later](what-a-write-costs.md) all the same |

| µs of the store's thread, among 1.2 million rows | all in RocksDB | tree | hashed |
| --- | --- | --- | --- |
| a write, 2,000 to a sync | 14.4 | 6.7, 7.3 | 4.6 |
| a write with a sync of its own | 152 | 112, 130 | 88 |
| merging a fact of a repair; supplying one | 14.4; 5.9 | 3.4, 3.7; 1.3, 1.4 | 2.5; 1.0 |
| a subscription's first rows | 21.9 | 5.6, 4.2 | 2.0 |
| starting, for each row | 0.7 | 1.2, 1.0 | 0.6 |

We had expected a factor of twenty, and got two to four: what is left is the tree's own cache misses. A first design moved whole keys between
memory and table, which has no answer for a set of a million. Moving single rows, oldest first, falls out of shortening the log.

One story test failed, and rightly: reads from memory never touched the disk, so a node went on answering with its disk damaged. A
turn that has nothing to commit now asks RocksDB whether it is sound.

## Letting repair through

Repair has a line of its own at the store, with a share of every turn. One job may not jump the queue: forgetting a shard would
overtake a read that was accepted while the node was still a home, which would then answer "empty". So it waits in both lines.

| `partition.json` | Subscribers agree after |
| --- | --- |
| before | 20.5 s |
| returning sessions and users are paced (see [faults at full size](faults-at-full-size.md)) | 9.2 s |
| and recent rows, and repair's own line, which were not measured apart | 1.7 s, 1.4 s |
| and outlines read from the bitmaps' containers, and presence shown again in small steps; **on 3 cores a node** | 1.3 s |

The final code took 1.5 s. A log of each pull agreed with the subscribers: the last rows arrived 1.3 to 1.8 s after the first stream opened. They were 15,000 rows on a
node of the larger side and 40,000 on the smaller, beside the removals. The compiler takes 30-40% of the CPU in those seconds.

**When memory is short.** We cut the budget from 230 MB to 32, so that most rows were only in RocksDB: 4.6 s, and P4 broken. Most of the removals are
presence, whose rows are all removed in the end, so now those are the last to leave memory. With that and 80 MB, which is enough for presence and few other rows: 2.0 s.
Deleting settled rows lazily might help where even presence does not fit. It is not built, since a key's types and the list of keys would have to allow for dead rows.

## A hundred peers

We simulated 120 nodes and 512 shards, with a fifth cut off and a round trip of about 100 ms (`LargeHealTest`, enlarged).

- A holder of hints now names their few writers. The home outlines only those, and pulls from many holders at once. That gave 2.1 s.
- It still had a tail. The small pulls got a shard first and kept the seat that had everything waiting. Reading the code also showed that a node's queue had
  room for only 25 of the 119 homes that may ask it. With both mended, **1.1 s**.
- Three costs that grew with peers times subscriptions, or with the cube of the peers, were found by reading and never timed: each peer
  that came or went caused a pass over all subscriptions, and a round of offers to everyone; and a remove checked whom it had asked at every answer.

On 120 real machines the heal then took 2.9 s, which leaves no slack. We have no trace of it, but the logs show nodes of the zone closing surplus
connections 0.5 to 1.5 s after the heal. Both ends of a pair dialled, and each had three attempts waiting to repeat their SYN: 474 connections for
79 peers in a toy network, each with a TLS handshake. Now the first attempt to connect ends the others, and in a large cluster only one end dials often.

| [Reopening 96 streams](../experiments/stream-tuning/Reconnect.java), four cuts each | before | after |
| --- | --- | --- |
| on four cores | 0.44, 0.60, 0.33, 0.33 s | 0.50, 0.49, 0.53, 0.49 s |
| on one core | 1.57, 1.36, 0.82, 0.75 s | 1.01, 0.67, 0.63, 0.56 s |

So it helps only where CPU is short, and elsewhere costs a tenth of a second. A pair in which only the node with the greater name can dial now takes up to 8 s to reconnect.

## In calm, the cost was the syncs

Three nodes with Tidewire's 200 session churns and 20 joins or leaves a second, and hardly any posts, on a slow virtual machine:

| Cores of one node | store | protocol | network |
| --- | --- | --- | --- |
| before | 0.29 | 0.11 | 0.15 |
| recent rows | 0.23 | 0.12 | 0.16 |
| and presence waits 10 ms for company, at its writer and again at each store | 0.10 | 0.07 | 0.08 |

Cheaper facts hardly mattered, since nearly every write had a sync and its wake-ups to itself. A write waits only if another of its node is under way, so a
loop of `track().join()` is as fast as before. Among many writes that cannot wait, as in `partition.json`, we saw no gain.

Indexes whose values know their own keys took a subscription from 736 to 574 bytes of heap, and a presence entry from 171 to 150.

## A million writes at once

Writes beyond the limit were refused, and `retrying` tried each again twice a second, on the thread that had to make the writes. The
pause now grows with the number that are pausing, and requests reach that thread 128 at a time, between its messages. In
`bin/verify state flood`, three nodes each wrote a million presence entries in 30 s, and on a slower machine in 43 s, with about one refusal for each. We did not run the old code through it.
