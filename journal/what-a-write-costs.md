# What a write costs

**The problem.** `churn-and-moves.json` makes 2,500 writes to shared state a second on each node. With 2 cores a node it failed, and a profile put 22 to 31% of all samples
in the store and the state's thread. Under overload that share grew. Figures are single runs on a busy virtual machine, where a cache miss and a thread's wake-up are dear.

## What was counted

| | messages | syncs | searches in each store |
| --- | --- | --- | --- |
| a presence entry, or its removal | 3 writes and their answers | 3, shared | 3, or 1 |
| an entity's add | the same | 3 | 4: type, place, insertion, fences |
| an entity's remove | 4 queries first, then 3 writes; later the removal of its trace and its fence | 3 | about 10, of which 7 are for traces and fences and mostly find nothing |
| a subscription, or a read | 1 request and its answer | none | 1 |

The messages follow from the promises, so we left them. The cost lay in four other things.

| Found | Share | Done |
| --- | --- | --- |
| Each search went down a tree of all the shard's rows, and missed the cache about 15 times | a third of the store | A hash table finds the key, and only its own rows are a tree. Traces and fences have a small table of their own |
| Each commit wrote a page for every shard that it touched, each at a random place in RocksDB's skip list | a tenth | One log for all shards, and so one page at its end |
| A set of one dot was a tree map of compressed bitmaps | a tenth, and much compiling | Sorted arrays of runs. RoaringBitmap is gone |
| Every 20 ms, all open writes and reads were checked for timeouts | 30% of the state's thread when it was behind | The more are open, the less often they are checked. Each shard's homes are worked out once |

## A wrong guess: that would be enough
The store's share fell only from 0.27 cores to 0.18. It starts a turn as soon as the last has ended, so what we had saved went into more and smaller turns, and syncs became 40% of its time.
A sync with its wake-ups costs as much as thirty writes.

| Option | |
| --- | --- |
| Every write lingers 10 ms, as presence does | It delays a trickle of joins that has nobody to share with. Not built |
| Nagle's rule: one batch in flight for each peer | A round trip takes 1.5 ms, which gathers one or two writes. Not built |
| **A write waits until the last batch is 4 ms old** | Chosen, at the writer and at each store. A rare write waits for nothing |

A node's only write never waits, and neither does one of more than 32, so a loop of `join()`s and a bulk load are as fast as before. A closed loop of 2 to 32 writers is slower: each makes a write in about 5 ms, where it took 2.

| `bin/verify state steady`: µs for each write, on three nodes together | store | protocol | network | joins' p50 and p99 |
| --- | --- | --- | --- | --- |
| 2,500 a second, before | 184 | 135 | 133 | 2.2 and 10.6 ms |
| after | 61 | 79 | 79 | 7.0 and 14.7 ms |
| 450 a second, before | 442 | 318 | 299 | 1.3 and 4.2 ms |
| after | 322 | 272 | 272 | 2.5 and 13.4 ms |

So the factor is two, and not the large one that we wanted. At a low rate nearly all that is left is wake-ups.

| [µs of the store's thread](../experiments/recent-rows), among 1.2 million rows | one tree | hashed keys |
| --- | --- | --- |
| a write, 2,000 to a sync | 6.6 | 2.7 |
| a subscription's first rows | 5.8 | 2.9 |
| merging a fact of a repair | 3.2 | 2.7 |
| starting, for each row | 1.2 | 1.6 |
| a page of `keys`, among 520,000 | 3,300 | 46,000 |

The last row is the price, for which we had [once turned hashing down](healing-under-load.md). Keys are listed by operators and seldom, and rows are searched for all the time.

## Timeouts that made more work

| Before | Now |
| --- | --- |
| A home that took over 1 s got company, also when all homes were that busy. Each such copy was a hint, which repair then had to move | A home that still answers is passed over only if another has been faster |
| After 1 s of silence, all of a home's subscriptions moved at once | Each moves when its turn comes, and the rest stay if the home speaks again |
| A write that was refused for overload tried again after a pause. Three million presence entries made 3.4 million refusals | It waits in a queue, and is pulled when other writes end. A million make 0.7 million refusals, one for each that did not fit at first |
| Joins waited behind the presence of a lost node's sessions | Presence has a line of its own, and so have the reads of a recovery. Each may have only 512 in flight beside live work |

One node now writes a million presence entries in 8.8 s, with three cold JVMs on 8 cores. The aim was 5 s. The state's thread is the limit, at 4.4 µs for each.

`Admission` and `Intake` stay. Classes of work order the turns of processes, while those two bound what is on the wire and share out the protocol's own thread.

## At full size
Other changes were made at the same time, in names, topics and the scheduler, so these single runs show the whole and not this page's part of it.

| | before | after |
| --- | --- | --- |
| `churn-and-moves.json` on 2 cores a node | fails | passes |
| its joins' p99 from 10 s after the kill; calm's | 2.6 s, before the reads of a recovery had their own line | 383 ms; 49 ms. The aim was twice calm's |
| `partition.json`: subscribers agree after the heal | 2.5 to 3.3 s, since recovery no longer waits for repair | 1.3 and 1.6 s |

A trace of the heal shows that the first answer to a pull takes 0.3 to 0.65 s, while the new stream carries everything else too. The merging itself then takes half a second.

## Not built: repair that ignores quiet writers
A pull still outlines every writer of a shard. We see one way to end that, which needs no hash tree. Each ledger stamps a writer with a version when it changes. A home remembers the version up to which it has
absorbed each donor, asks which writers have changed since, and outlines only those. For a writer that changes in between, the donor sends all that it has. The collection of fences and the sweep of presence
also look at every writer, and would have to change with it.
