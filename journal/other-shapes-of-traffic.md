# Other shapes of traffic

**Problem.** All tuning had been done on `steady`, and the other shapes had only run at rates that they bore with ease. So we ran
each near its limit, or far beyond. Three nodes of 4 cores on a busy Xeon; single runs, rates in messages a node a second.

| Shape | Rate | p99 in ms | Cores | |
| --- | --- | --- | --- | --- |
| users in dozens of rooms | 1.5 M | 3.8 | 2.2 | Offered 6 M, it passes some 5 M and is calm a second later |
| one very busy room | 1.5 M | 6.9 | 1.0 | Offered 10 M, it passes some 5.5 M and is calm after 3 s |
| no locality | 1.0 M | 4-8 in most seconds | 2.6 | Attaching the profiler spoilt the run's own figure |
| **posts of 1-8 kB** | 0.5 M | **8,000** | 3.2 | Never recovered from its cold start |
| **4,000 changes a second** | 0.5 M | **20-43** | 2.5-2.9 | 4 ms in the seconds without a collection |

## Long posts
A node let 16,384 posts be open, whatever their length. With long ones that is 70 MB, and a stream is congested at 4. Rooms were then
held back, each on a thread of its own, which cost more than the posts; and a post that had waited a second gave up its place to the next.

| | 0.5 M | 0.7 M | 1.4 M |
| --- | --- | --- | --- |
| Before | p99 8,000 ms, 85,000 refused | | at 0.8 M: 0.42 M pass, p99 7,000 |
| **A place for every 512 characters** (chosen) | p99 3.2, none refused, 1.7 cores | p99 48, 16,000 refused | 0.74 M pass, p99 99 |
| for every 1,024 | | p99 426, 239,000 refused | 0.58 M pass, p99 803 |

Three savings went in with it, and were not measured apart. Long strings are encoded by the JDK instead of a character at a time (5% of
the profile). A letter of up to 16 KiB may ride in a short run queue, as light ones do. And the generator draws its text eight
bytes at a time (8%), which is the harness's gain and not the runtime's.

**The limit is still a cliff**, with a third of the CPU unused: at 175 MB a second on a stream, a stall of 25 ms congests it.

## Churn
Every new session and membership must be copied out of the young generation, and each leaves a dozen cards. A pause of 42 ms had 239,000
cards (21 ms) and 19 MB to copy (17 ms). So pauses take about 1% of the time however they are spread, and p99 lies on their edge.

| | churn, 0.5 M: p99 | `steady`, 1.7 M: p99 | `node-death`: recovery in s, against the first row in turn |
| --- | --- | --- | --- |
| Promote at the second collection | 20, 34, 43 | 3.8, 5.8 | |
| **at the first** (chosen) | 16 | 4.3 | 5.2, 5.3, 5.5 against 5.3, 5.6, 5.7 |
| and a goal of 20 ms, young at least 10% | 16 | 4.3 | 6.0, 6.1, 6.1 against 4.9, 6.1, 6.6 on a noisy machine |
| and a goal of 12 ms, young at least 8% | 12 | 13 | |
| and a goal of 5 ms, young at least 3% | 12 | 15, 16 | 5.6, 6.0, 6.2 against 5.1, 5.4, 5.5 |
| generational Shenandoah | 17 | | |
| ZGC | **6.5**, on a tenth more CPU | | 8.7, earlier |

Promoting at once also halves the worst second of `tidewire` (10.5 ms, from 25; one run each). It costs calm traffic nothing: in turn, for 70 s, p99 was 4.4-5.2 ms
against 5.2-9.2 on `steady` at 1.6 M, and 5.7-6.8 against 6.6-15.3 on `scattered` at 2.85 M.

A pause goal does cut the worst second under churn, from 55-79 ms to 14-20, and removes the pauses of 80 ms that follow a recovery. But it slows
the recovery itself, and that is what Tidewire cannot spare. With this much churn and a core to spare, choose ZGC. At 16,000 changes a
second all are still served, with pauses of 140 ms.

## Wrong guesses
- Near its capacity a node has more threads than cores, so the network's thread was thought to wait behind the workers. Neither a higher
  priority (p99 81 ms against 41 and 56, at 2.1 M) nor a time slice of 0.1 ms (15 and 18 against 11 and 47, at 1.9 M) changed anything
  that we could tell from noise.
- A fan-out that touches its receivers' behaviours in one loop, looks up its worker once and queues them with one fence was to save 7%.
  Side by side it saved 1.6% of the workers' time (`experiments/overlapping-cache-misses/in-the-fan-out.patch`).
- A small young generation was to be free, now that messages leave no cards. Calls still do, and G1 had not cleaned them: 120,000 in one pause.
