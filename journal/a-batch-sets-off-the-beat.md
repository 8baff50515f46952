# A batch sets off the beat

**Problem.** Among thirty nodes the streams flush every 5 ms. The holder and the writer each began one batch so early that it usually ended before the next flush, and [learned that lead](a-commit-among-thirty.md#one-batch-for-each-beat). In [run 17](slow-machines-among-thirty.md) the two leads summed to 4.2 to 8.9 ms a node, of a typical post's 41.5. A lead must cover a slow batch, and every quick one then waits.

**Now** both batches begin on the beat, and the flush waits for their ends (`BeatBatches`, `BeatHolds`). It waits four fifths of a beat at most, and not for a disk that was later than that three times in a row. A stream still flushes once a beat.

## Each option by itself

Thirty machines of four cores had the streams and packets of `thirty.json`, and a third of its posts. All nodes changed their variant together every 4 s, seven times round, so each variant met the same hosts. The figures are medians of those seven turns, less each turn's beginning. The code and the workload are in [`experiments/waits-of-a-post`](../experiments/waits-of-a-post/arms.patch).

| | A typical post, ms | Its turns | A join or leave, ms | Cores of the median machine | Its packets a second |
| --- | --- | --- | --- | --- | --- |
| Leads, and the holder naps | 46.6 | 39 to 74 | 212 | 2.37 | 8,550 |
| Leads, and no nap | 45.6 | 38 to 54 | 206 | 2.34 | 8,550 |
| The flush waits; a nap | 46.1 | 39 to 51 | 201 | 2.27 | 8,460 |
| The flush waits; no nap | 44.3 | 40 to 47 | 191 | 2.35 | 8,330 |
| **That, and the last end wakes the loop** | **43.0** | 39 to 49 | 188 | 2.28 | 8,410 |
| As the first, and a room's list waits 4 ms for its sync in place of 20 | 46.1 | 42 to 53 | 191 | 2.43 | 8,620 |
| As the first, with a beat of 3 ms (six turns) | 50.8 | 45 to 72 | 227 | 2.70 | 11,400 |

**The gain is about 3.5 ms, where a model had given 6, and it is smaller than the turns differ.** It has the expected sign in five rounds of seven. The nodes started cold, three of them fell behind for most of the run, and it was stopped unaudited.

- **A shorter beat loses.** Its packets cost more waiting than it saves.
- **The quicker list was not kept.** It gains a tenth of a join, for about 0.05 cores that the survivors of a zone lack.
- **Wrong guess: that four local nodes would show it.** With their beat forced to 5 ms, a typical post took 17.5 ms before, and 18.0 and 17.8 with the waiting flush, without and with the nap. Those were single runs without the wake-up. On quiet cores the leads are short.

## What stands in the way

- **A post** makes four hops, and each waits half a beat, a round of reading and the tunnel. Its commit waits for the slowest of three seats.
- **A join** takes about four posts' time, because it is that many rounds in turn: the room's head, the way to the clerk, the commit and the list. Half of the benchmark's joins are stale at first, and take three more. [The ways to drop a round](a-slow-node-and-the-joins.md#not-built) each give up an answer's meaning or lack a model, and none was built.
