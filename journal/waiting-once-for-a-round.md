# Waiting once for a round

**The problem.** A commit changed threads ten times, and among thirty nodes it waited for the group commit and then again for the streams' beat. On thirty virtual machines each change of thread cost about 0.7 ms, and the store was 99% busy with 0.65 cores of work. At everyday loads, packets and wake-ups are most of a post's price.

## The writer stays on its thread

A seat ran a batch on one helper, went back to the log's thread, synced on another, and went back again to answer. Now `Host.offloadRounds` keeps one thread for batch after batch. It waits out the gathering itself, and sends the answers itself. Between a request's arrival and its answer's departure there were six changes of thread. On a busy seat there are two: from the network to the log's thread, and from the writer to the network. The simulator runs one round at a time, through the same `Rounds`.

Answers to a part of a message still go through the log's thread. Otherwise a refusal of the rest could overtake them, and the holder would drop it.

**By itself it gains only in the tail of the commit queue.** It was swapped every four seconds in one run of three nodes on eight cores, at 32,000 posts a second, five times each, on a busy machine. It was made for machines with dear changes of thread, and was not compared there. If such a run shows nothing either, delete `Rounds` and `Host.Replier`.

| | µs a post | A commit's wait for the writer, p99 of each phase, ms | A post: median second's p99, ms |
| --- | --- | --- | --- |
| Back through the log's thread after each batch | 98 to 102 | 3.2 to 6.0 | 10.9 |
| The writer stays, and answers | 102 to 105 | 2.1 to 4.4 | 13.4 |

## Commits begin just before the beat

From ten peers on, the streams' beat is 2 ms or more. A node whose pause between batches is at least half a beat then begins them a little before it. The lead follows the 99th percentile of the time that a batch takes to send, since a batch that misses its beat waits for a whole one. That saves half a beat on average, and up to a whole one: 5 ms among thirty. `GroupCommitTest` shows the timing. The gain is calculated, and not measured.

Answers still wait for their beat. Flushing them at once would save up to 4 ms among thirty, for 5,800 more packets a second, or about half a core of the one network loop.

## Lingering, which lost

[The patch](../experiments/lingering/lingering.patch) is for `ef7cb2c0`. With fewer than ten peers, a node with over 750 commits a second begins them only every 4 ms, or every 2 ms above 8,000. All nodes take those moments from their time of day, so a seat gets everybody's requests together. It waits a third of that period for them, and syncs once. Clocks that differ cost only syncs.

Callers who wait for each answer would be slowed by that: one that saves in sequence would fall from 2,000 saves a second to 250. Their commits all come at one point of the period, so a node goes on only while the last third of its periods brings about a third of its commits. Otherwise it rests, for up to 30 s. `LingeringTest` has such callers lose under 2%. One of them beside a steady load does wait.

| One run each on quiet cores: cores a node, or µs a post; p50; p99 in ms | Without | Lingering |
| --- | --- | --- |
| `everyday`, with seats that sync as before | 1.67; 5.0; 13.8 | 1.57; 5.6; 13.1 |
| The same, once the streams were on their beat at this load | 1.48; 6.0; 14.8 | 1.57; 7.6; 16.9 |
| With seats that wait a fifth of the period. The store had also become cheaper than in the run without | 1.48; 6.0; 14.8 | 1.38; 7.8; 16.3 |
| `busy`, with that | 78.6; 6.9; 19.1 | 80.9; 7.2; 18.6 |

**It is not in the product.** The streams' beat takes most of the same gain, and with both a post waits twice.

These were swapped every four seconds in one run of six nodes of two cores, three times each. Good seconds had a p99 of 6 to 7 ms without, and 7 to 9 with 4 ms.

| Period | µs a post | Packets a second | Syncs a second |
| --- | --- | --- | --- |
| None | 806, 718, 766 | 59,000 | 540 |
| 2 ms | 827, 708, 761 | 53,000 | 650 |
| 3 ms | 835, 748, 732 | 47,000 | 790 |
| 4 ms | 676, 699, 725 | 43,000 | 690 |
| 4 ms, with clocks that differ | 735, 742, 722 | 45,000 | 1,030 |

Lingering made more syncs, which we had not expected: the first request of a burst got one by itself. In a second such run, on a far busier machine, a wait of nothing, a fifth and a third of the period gave 720, 520 and 340 syncs a second, at medians of 862, 835 and 781 µs a post. In `busy`, a period of 2 ms changed neither CPU nor p99 by more than the noise.

## A late home still gets its commits

In a group of five, new rounds passed over any home that was late, and the home then fetched each commit from a spare, at about ten times the cost ([D1400](bugs/D1400-a-late-home-is-passed-over.md)). These are simulated, with 5,000 commits beside a disk that hangs for 90 ms in each 100, and with all five disks too slow.

| A home is passed over | Commits that the late home missed | Requests for a commit, when all are behind |
| --- | --- | --- |
| Whenever it is late, as before | 1,400 | 3.30 |
| Within the hedges' budget, or if far behind | 1,065 | 3.43 |
| **Only if far behind:** by 100 ms, and three times the rounds' patience | 0 | 3.17 |

The budget was the first choice, and the worst. It left nothing for hedges, and is large enough for three commits in ten.

**A hedge is charged what it costs.** On thirty machines that were short of CPU, each node made 1,300 hedges a second in calm. Its repairs never caught up with them, and took 0.2 cores. The budget allowed three times as many. It is now one for a hundred requests, and a home that is far behind is replaced without it.

Rounds also wait in a plain queue until they are late. Among thirty they outlasted the 5 ms after which they used to join a priority queue, and looking them over took 0.8% of a node. Neither of these two gains was measured.

## What stands in the way

- **`busy`, 79 µs against 55.** Of 75 µs in a profiled run, the log's thread took 7.7 and the writer 6.7, of which the page's write and sync are 1.4. Sealing and RocksDB took 17, and the workers 33. No pacing changed the sum.
- **`everyday`, 1.5 cores and 15 ms against 1.1 and 10.** A sync takes 0.14 ms there, so the time goes to hops and beats. Each way that was tried to save packets lengthened the tail.

## Not built

**Packing requests past the codec.** A commit's entry is encoded once already, and the codec only copies it. Its whole work for requests and answers is 1.8% of a node in `busy`. One array for a whole message needs two more copies, since `Bytes` has no slices ([the code](../experiments/packed-requests)).

| A commit there and back | Codec | Packed |
| --- | --- | --- |
| 400 bytes, twice | 504, 356 ns; 1.0 kB of garbage | 515, 420 ns; 2.1 kB |
| 8,000 bytes | 3,307 ns; 16 kB | 6,360 ns; 32 kB |

**Several commits in flight for one log.** A seat files a block when the next one vouches for it, which rests on a holder building only on what is acknowledged. One commit takes all that waits, up to the topic's 4 MiB, so a round's length bounds a room only at about 2 MiB a round. One room with 1,300 posts of 8 kB a second had rounds of 0.7 to 1.4 ms, and a median of 1.9 ms.

**Other pacing in `busy`.** These were swapped every four seconds in one run, three times each, on a busy disk. The tail came from waits for a core and from syncs, not from pacing.

| Holder's rounds; seat's syncs, a second | µs a post | Median second's p99, ms |
| --- | --- | --- |
| 1,000; 460, as it was | 72, 77, 71 | 23 |
| 450; 780 | 72, 70, 77 | 28 |
| 2,900; 1,900 | 74, 78, 73 | 22 |

**Fixed partners.** Thirty machines were bound by CPU, and not by beats, so no run has asked for them.
