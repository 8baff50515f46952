# Young pauses, and three tails

**The problem.** Three aims were open: twice Pekko's capacity in `steady`, its p99 at the default rate, and a p99 of 25 ms at 100,000 durable posts a second.
**All are still missed, and nothing on this page changed the product.** The probes and variants are in [`experiments/young-pauses`](../experiments/young-pauses), and fit `58e884d6`; the patch for indexes fits `3c65ac10`.

Runs of three nodes had 4 cores a node, on a 32-core EPYC with two other clusters beside them and a busy host. Smaller ones ran beside much other work. Each figure is a single run.

## Capacity

A cold JVM that gets the full rate at once refuses posts, so the search had measured the compiler. A workload may now have `ramp_s`, and `benchmarks/peers/capacity` gives both systems a ramp of 20 s. **Whatever that adds is the benchmark's gain.** It was not measured alone.

| With a ramp | Cores a node | p99 | |
| --- | --- | --- | --- |
| Pekko, 1.0 million for 12 s | 3.63 | 7.2 ms | holds |
| 1.6 million | 3.76 | 8 s | Young pauses took 28 to 65 ms. It stayed overloaded, and refused 2 million posts |
| The same with `MaxGCPauseMillis=5` and `G1NewSizePercent=10` | 3.37 | 248 ms | Pauses took 3 to 7 ms, and nothing was refused. Its median second had 24 ms. The worst are not explained |
| 1.9 million | 3.92 | 9 s | overloaded |
| One node alone, 1.3 million for 290 s | 2.19 | 4.5 ms | holds. Its audit, of about 100 million posts, passed |

The pause goal was not adopted: no recovery was run with it, and [a small young generation had lost there](choosing-a-collector.md#in-a-recovery).
Time slices of 0.2 or 0.7 ms for all threads, swapped every 3 s in those runs, showed no gain. The profile is still flat: no method has over 3% by itself.

**What a pause copies is mostly the topics' indexes**, which are made anew as they grow. We passed an outgrown index on to the next topic that needs its size. `IndexChurn` has one node's topics at 1.6 million, and nothing else.

| MB copied in a pause | The first five | The next seventeen |
| --- | --- | --- |
| As it is | 38, 50, 70, 71, 51 | 3 to 6 |
| With spare indexes | 38, 31, 34, 37, 37 | 0 to 4 |

Its 51 tests of logs, keys and moves pass, but neither the whole suite nor a quiet run at full size has seen it, so it was taken out again.
Its one real run, of one node at 1.4 million, was overloaded while using 2.2 of its 3 cores. We suspect other work on those cores, but did not show it; an earlier run without the change had refused nothing.

## Durable posts

These are `steady --durable --rate 380000`, with probes on, in this order. All passed their audit. The variants were combined, so no row is the gain of one change.

| | p50; p99 in ms | Cores a node |
| --- | --- | --- |
| Unchanged, as the machine's first run. It refused posts until second 10 | 57; 4,424 | 3.31 |
| Short slices for the log's threads, the last idle helper first, and a pause goal of 8 ms | 44; 163 | 3.24 |
| Those, and RocksDB's flushes at a low priority and 200 MiB/s | 13; 54 | 3.02 |
| Those of the second row, direct I/O for flushes, and a worker woken for each arrival | 21; 95 | 3.17 |
| Short slices, the last idle helper first, no `fallocate`, and a pause of 0.5 ms for each message | 15; 83 | 3.08 |

Longer pauses between batches were also swapped in every 3 s, on two nodes with about 95,000 posts a second. With 5, 8.5 and 20 µs a request they took 2.77, 2.72 and 2.59 cores, and their median seconds had a p99 of 37, 35 and 32 ms. That is within the spread of the seconds, so the pause stays.

**Wrong guess:** that young pauses and slow syncs make this tail. With pauses of about 10 ms it stayed, and a sync's p99 was 5 to 11 ms.
A commit changes threads about ten times, on cores that are four fifths busy, and each hand-over that we timed has a p99 of 1 to 13 ms. In the third run one node's store was never idle, and its batches took 16 ms.
So the aim needs less CPU. RocksDB's writes, syncs, flushes and compactions take a sixth of a node, and the protocols' threads an eighth. Fewer copies of frames and pages were not tried; they are about a third of the garbage.

## The default rate

It is not the posters' tick, which is off at this rate, nor the streams' beat, which never began. Large rooms are no slower than small ones.

- **The run is still cold.** A node looks a room up at its first post there, and most rooms are rarely used. On two nodes the names' thread still took 2,200 to 4,200 steps a second for 2,900 posts. The protocols' threads had 11% of the CPU, and the compiler 12%. Pekko's program has all its references beforehand.
- **But warm routes do not lower the p99.** After a surge had touched the rooms, those steps fell to 180 a second, and the seconds still had 1.5 to 2.5 ms.
- **No single stage is slow.** On two nodes a poster woke 0.25 ms late at the p99, a worker 0.12, and a flush waited 0.12. Hardly any task took over 0.3 ms. Each of those waits has rare cases of 6 to 8 ms, and a remote post passes several. We infer that these add up to the tail, but did not follow single posts.
- Slices of 0.1 ms for workers and protocols gave a median second of 1.5 ms against 1.75, and 1.7 if the posters had them too. That is noise.

Looking a room up as soon as a node subscribes would move the cold cost out of the measurement, and add it to every recovery. It was not built.

## The heap

Nothing was built. By [the table of owners](delivery-in-one-pass.md#the-heap), the small cuts that remain come to about 70 B of the 360 that are needed.

## Two reviews

A separate model review read the sockets that change threads under heavy traffic, the larger mark of a fast lane, N460, N461, W462, D463 and the longer beat. It found no wrong answer and no weaker test.
By arithmetic only, the longer beat also lowers the bar for a busy stream so far that chance reaches it at the default rate. A remote post would then wait up to 10 ms among 30 nodes, and 20 among 120.
