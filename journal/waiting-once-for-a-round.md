# Waiting once for a round

**The problem.** A commit changed threads ten times, and among thirty nodes it waited for the group commit and then again for the streams' beat. On thirty virtual machines each change of thread cost about 0.7 ms, and the store was 99% busy with 0.65 cores of work. At everyday loads, packets and wake-ups are most of a post's price.

## The writer stays on its thread

A seat ran a batch on one helper, went back to the log's thread, synced on another, and went back again to answer. Now `Host.offloadRounds` keeps one thread for batch after batch. It waits out the gathering itself, and sends the answers itself. Between a request's arrival and its answer's departure there were six changes of thread. On a busy seat there are two: from the network to the log's thread, and from the writer to the network. The simulator runs one round at a time, through the same `Rounds`.

Answers to a part of a message still go through the log's thread. Otherwise a refusal of the rest could overtake them, and the holder would drop it.

This landed together with the new store, and was not measured by itself.

## Commits begin just before the beat

From ten peers on, the streams' beat is 2 ms or more. A node whose pause between batches is at least half a beat then begins them a little before it. The lead follows the 99th percentile of the time that a batch takes to send, since a batch that misses its beat waits for a whole one. That saves half a beat on average, and up to a whole one: 5 ms among thirty. `GroupCommitTest` shows the timing. The gain is calculated, and not measured.

Answers still wait for their beat. Flushing them at once would save up to 4 ms among thirty, for 5,800 more packets a second, or about half a core of the one network loop.

## A late home still gets its commits

In a group of five, new rounds passed over any home that was late, and the home then fetched each commit from a spare, at about ten times the cost ([D1400](bugs/D1400-a-late-home-is-passed-over.md)). These are simulated, with 5,000 commits beside a disk that hangs for 90 ms in each 100, and with all five disks too slow.

| A home is passed over | Commits that the late home missed | Requests for a commit, when all are behind |
| --- | --- | --- |
| Whenever it is late, as before | 1,400 | 3.30 |
| Within the hedges' budget, or if far behind | 1,065 | 3.43 |
| **Only if far behind:** by 100 ms, and three times the rounds' patience | 0 | 3.17 |

The budget was the first choice, and the worst. It left nothing for hedges, and is large enough for three commits in ten.

**A hedge is charged what it costs.** On thirty machines that were short of CPU, each node made 1,300 hedges a second in calm. Its repairs never caught up with them, and took 0.2 cores. The budget allowed three times as many. It is now one for a hundred requests, and a home that is far behind is replaced without it.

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
