# A slow node's work

## The problem

On thirty machines a post's p99 was that of the two or three whose hosts took their cores. The samples of run 17 show two kinds. These are means over seconds 32 to 60, in calm.

| | A sound node | Node 8 | Node 12 |
| --- | --- | --- | --- |
| Cores: stolen; used by the node; idle | 0.1; 2.8; 4.4 | 3.0; 3.1; 1.2 | 3.4; 3.6; 0.6 |
| A task waits for a worker; for the network's loop, ms | 0.2; 0.8 | 1 to 7; 2 to 12 | 32 to 279; 22 to 47 |
| Pauses in a second, ms | 11 | 26 to 46 | 54 to 89 |
| Its own clients' typical post, ms | 37 | 48 to 81 | 240 to 760 |
| Their posts that it set back, a second | 0 | Under 150 | 9,500 to 13,200, of 13,300 |

**A node with enough cores left does its work.** Node 8 lost as many as node 12, and was only some tens of milliseconds late. No lock, serial thread, hedge or spinning thread held it up.

**The second arises where the work does not fit.** Node 12's cores were also slower, by about a third. Its workers are ordinary threads among twenty, so theirs was the queue that grew. That closed its door, and its clients' posts took up to 10 s with their retries. Refusing them all spared it 0.1 cores, since its work comes from its peers. The collector took 0.41 cores against 0.15, probably since what waits is promoted. Posts to its rooms were 2% of everybody's, and set the other nodes' p99 at 360 ms.

The large thefts lasted for a minute or more.

## What can be moved

By node 12's profile, in cores:

| | Costs it | |
| --- | --- | --- |
| Its rooms | We guessed 1.1. Run 18 shows about 0.6 | They move |
| Its part in commits | 0.3 for the writer | A home that is passed over gets each commit later, and a question from the spare too. So that spares it nothing |
| Sealing | 0.3 | It is paced by the clock already, and memory lets it wait for only a part of a minute |
| Compaction | 0.3 to 0.5, for 8 s of 96 | Left alone. Without `CAP_SYS_NICE` a thread that has been set aside cannot be brought back |
| Merges and repairs | Under 0.05 | They give way already |

A move costs the node that is left about 0.5 ms, by the excess of its names' thread, or as much as five posts to that room. All rooms of this workload get about 0.2 posts a second, since the large ones have more deliveries and no more posts. So **a move pays after 25 s,** and to move the busiest first had gained nothing there.

## The design

| | Before | Now |
| --- | --- | --- |
| What is measured | The steal of the whole machine | What the node neither uses nor finds idle on its own cores. That covers hosts, neighbours and cores that it may no longer run on |
| It stops hosting | After 10 of 16 s with waits of 50 ms | Also after 4 of 8 s with waits of 5 ms, if a quarter of its cores is denied and under a quarter idle |
| A process leaves | In the order of all that it ever handled, 64 at a time | Once it has handled five messages since then, 256 at a time. Quiet ones go at 100 a second |
| The moves end | 20 s after the symptoms | 4 s after them, and go on if they return |
| One that cannot finish its work | Is cut off after 30 s | Stays |
| It hosts again | 20 s after the symptoms | 20 s after its former work would fit again and its cores are not full, and doubly so after each relapse |
| Its share comes back | Never | A minute later |

To keep a process until it has cost as much as a move is the rule for renting skis: at most twice the cost of the best choice, however long the lack lasts. It also keeps work from going in circles, since each further move must be earned again. A majority must be four times quicker, as before. For the early sign it must not be squeezed itself, so nodes that share their cores do not yield. Such early yields leave one place for a node that is far behind.

Busy clerks [get away](bugs/W2731-a-busy-clerk-stays-on-a-slow-node.md) too.

## What it gained

Every figure is from one run. The neighbour takes each core in bursts of 10 to 30 ms. These runs all had the longer beat of the next section, and none tells the early start from the quicker moves.

**On one machine,** a node of four cores that needed 1.7 lost 65% of them for 72 s. It had 20,000 rooms, and three peers that shared eight cores. Both audits passed, with no refusal.

| Deliveries' p90 and p99 in ms, by seconds since the neighbour came | 1 to 8 | 8 to 22 | 22 to 37 | 37 to 71 | The run's p99 |
| --- | --- | --- | --- | --- | --- |
| Before: it never yielded | 270; 573 | 122; 299 | 79; 177 | 124; 268 | 322 |
| Now: it yielded after 6 s, and moved up to 850 rooms a second | 140; 299 | 118; 253 | 47; 130 | 65; 164 | 206 |

Hardly a room had moved in the first column, so that shows how much two runs differ.

**On 32 cores, the target is missed:** it is a p99 of twice that without the neighbour.

| `four`, p99 in ms | Before | Now |
| --- | --- | --- |
| Without a neighbour | 20.1 | Not run |
| Half of another node's cores every 20 s, on that machine | 44.5 | Not run |
| The same on a second machine | Not run | 90 |
| The same on a third, in the 20 s after its own host had become quiet | 60 to 86 | 97 to 112; and 74 to 95 with the loop always lent |
| 65% of one node's cores all the time | 71 | 64; and 46 to 53 against 61 to 63 in its last 10 s |

So with thefts of 20 s a yield gains nothing, and may cost a little, as a move that pays after 25 s must. All of those runs but the first two failed their audits, before and now, on posts that failed in the warm-up's first seconds, while the neighbour met a cold node at the full rate.

**On thirty machines** the hosts differed, and run 18 also had other changes, to the door and to the shedding of clients among them.

| In calm | Run 17 | Run 18 |
| --- | --- | --- |
| The machine that lost three cores from the start: its rooms | 45,000, falling to 38,000 | None: it had yielded in the set-up |
| Rooms that a yielding node moved in a second | 150 | Up to 900 |
| A post's p99 on a sound node, ms | 360 | 185 |
| Posts that were set back in a second, on the worst node | Up to 13,200 | None, until the benchmark saved that node's clients |
| Moves that clerks asked for | 68 by two clerks of one node | 1 |

Eleven yields began in that run, on ten nodes, and nine ended. Only one node yielded twice.

One yield ended 20 s into the zone's recovery, on a node that had its cores again and was 300 ms behind without any room. It was given 400, and its share would have followed. Since then a yield also lasts while the node's cores are full, which only a test has shown.

## What lost

- **[A longer beat while a node lacks cores](../experiments/slow-nodes/longer-beat.patch).** On the node of four cores, with half of them taken, the beat was switched between 1 and 2 ms every few seconds. It used 1.21 cores with either, at a p99 of 54 and 56 ms. In run 18 the network's thread took 0.40 to 0.50 cores on a beat of 10 ms, and as much on one of 5. A node that waits for cores batches its work anyway.
- **Lending the network's loop to the workers,** also when they seem busy only because they wait for cores. In that local run the p99 was 54 ms against 69, but the rounds overlapped widely, and on 32 cores nothing showed.
- **Passing a slow seat over at once** was not built. A cluster of four has no spares, and its posts need only two of three seats. Among thirty it would add to the slow node's work, and its own clients' posts would still be over 1% of all.

## What stands in the way

- **A thread that is on a core as that is taken sits the burst out,** and a post passes a dozen such threads. In `four` nothing queued, and yet each second's longest wait was 15 to 18 ms for the holder, the log's thread and a timer. Pauses of the collector took 15 to 33 ms in place of 14 to 18. Only fewer hand-overs between threads would help.
- **A node's rooms are a fifth of its work.** Without any, node 17 of run 18 used 2.7 cores, against about 3.3. The rest is its clients and its seats.
- **Moves keep a node late while they last.** They take about 0.3 cores. Node 10's work waited 1 to 3 ms while its yield was held, and 7 to 23 ms while it went on, for over a minute. Its names' thread does most of that, one room at a time.
- **A node that is far behind moves little.** After the zone, node 16 lost two cores and was paused for a fifth of the time. It moved 60 of its 113,000 rooms a second, and did not recover.
- **Slow seats now set the sound nodes' p99.** In run 18 three or four machines were late at any time, and so about a third of all commits had such a seat. A sound node's p90 was 77 ms beside a typical 37, and each spent its whole budget of hedges.
