# A post's way in

A post cost 38 µs of CPU, and twice Pekko's capacity needs about 15. This page is about its way from `say` to the room's log and back, and about the compiler. [Delivery](delivery-in-one-pass.md) has its own.

**All figures but those of capacity are from a machine whose other cores were busy**, where the same code differed by 15% or more between runs. A comparison on a quiet machine was to give each group of changes its gain alone, but its host starved it, and no run ended. So the gains below are shares of profiles.

## A trap in the profile
A profiler that samples on the kernel's tick of 4 ms is locked in phase with the posters' tick of 0.5 ms. It gave `say` 25%, the posters 20% and the network 3%.
With `event=cpu-clock,interval=937us` they had 8%, 8% and 16%. The [earlier profile](accidents-on-a-posts-way.md#what-is-left), with 20% for `say` and 23% for the room, may have had that error: we found 8% and 11%.
The true profile is flat. Each cache line that a post meets for the first time costs about half a percent, and all its weighing and encoding on the way in about 3%.

## What was changed
| change | its share before | |
| --- | --- | --- |
| A steady topic's index is refilled in place, a light topic does not look for evictions, and the misses of a key's look-up overlap | 2.8% | Each new index had been copied in a pause |
| A session has a `Submitter` only once it must be paced, and asks its reader once. A room's name is one string in the chat, the route and the topic | 3.1% | Also three objects and two arrays less for each session that has posted |
| The owner decides in one effect and not two, and encodes into its thread's buffer | about 2% | A refused or repeated request is now encoded too |
| Text is checked eight bytes at once, and a long one is copied once | 0.9% | |
| Open tickets lie in a ring, and an acceptance is 25 bytes written without the codec | about 2% | |
| **The benchmark:** posters are drawn 32 at a time, in stages | 2.2%, then 1.3% | |
| **The benchmark:** open posts are hashed by their time, and the ledger keeps its buffers | 1.7% | Its audit is unchanged |

Each row lost only a part of its share. **We estimate 5% of a post in all for the product, and 2% for the benchmark.**
With these and delivery in one pass, a young pause took 7 to 13 ms at 1 million messages a node a second on 4 cores, against 13 to 26 at 400,000 on 3 before.
Two nodes of 4 cores took 19.4 and 22.7 µs a post at 1.4 million, with a trap limit of 1 and workers that serve the sockets.

## What did not work
| | result |
| --- | --- |
| A worker [reads the next 16 processes ahead](../experiments/reading-the-queue-ahead), swapped on and off each second | 0.985, for a change in the scheduler's hottest loop |
| The benchmark's client keeps its rooms in the order of a hash, and searches from the likely place | Its search went from 10.3% of `many-rooms` to 9.4%. The first miss is the cost, and not the scan |

**Not built.** Reusing a remote request's bytes for the log would save under 1%. A session that keeps its rooms' handles would meet as many cold lines as the table of routes has, and take heap.
Posting by permit, without the session's turn, gave 0.92 in a prototype, and is the largest step left. It needs its own rules for leaves, pacing and crashes.

## The compiler
**The trap limit stays 0.** With 1, a node took 0.946 and 0.967 of the CPU of its peer in the same cluster, and the default was no better than 1. But a death is felt more.
These runs had four nodes of 2 cores and 125,000 processes, of which one dies.

| trap limit | niceness | bystanders' worst second, ms | recovery, s |
| --- | --- | --- | --- |
| 0 | 10 | 399, 332 | 8.0, 7.6 |
| 0 | 0 | 346 | 7.8 |
| 1 | 10 | 557 | 7.3 |
| 1 | 0 | 412, 655 | 7.2, 7.4 |

**Its niceness is now 1, and not 10.** A node that starts under a high rate is overloaded since its code is slow, and its code stayed slow since the compiler gave way to that load. Posts that fail in this time fail the run, so this sets the capacity before the CPU does.
It is not 0 because the audit counts no work of a lowered priority when it judges a rate to be above capacity, and compiling shall excuse nothing.

| a cold start: thousands of posts set back | niceness 10 | 0 or 1 |
| --- | --- | --- |
| two nodes of 4 cores, 1.4 million, limit 1 | 859, of which 148 failed | 580, of which 1 failed |
| one node of 3 cores, 1.3 million | **79** | 199 |
| the same, 1.4 million, limit 1 | 398, 628 | 175, 266 |
| the same, 1.5 million | 519, 409; neither had caught up after 17 s | 122, 368; after 4 and 13 s |

The usual inlining set back 666,000 where ours set back 219,000, in one run each. Profiles from an ahead-of-time cache were not tried.

`serve` now asks for huge pages, as the benchmark and the chart did. That was not measured again; a prototype had given 0.93.

**Review.** A separate model review read the tickets, the frame's buffer, the owner's decision, text, the index, the submitter and the ledger's writer. It found no wrong answer and no weaker test, and noted that a repeat or a refusal now encodes its message first.
100 fresh seeds each of `topics` and `durable-topics` passed, and so did the audit of two runs at 100,000 durable posts a second. It did not read the batches of posters.

## Capacity
These are **single runs of 10 to 12 s** at `a045f8803` on a quiet 32-core EPYC, two clusters of 3 nodes of 4 cores side by side. `benchmarks/peers/capacity` was cut off after three rates, and nothing was held for 5 minutes.
Each cell has millions of messages a node a second, and the p99 in ms. **Twice Pekko is missed on `steady`, and not shown on `scattered`.**

| | Troupe | Pekko with relays |
| --- | --- | --- |
| `steady` holds | 0.6: 4.9. 0.8: 5.0, on 2.1 cores | 0.6: 1.4. 0.8: 2.0, on 3.5 cores |
| `steady` fails | 1.2: 6.0 on 2.6 cores, but 55,622 posts failed in the warm-up | 1.2: 54 |
| `scattered` holds | 2.0: 5.4. 2.8: 9.0 | 0.8: 1.2. 1.2: 2.0 |
| `scattered` fails | 3.6: 502 | 2.0: 77 |

| | `54a85b3e` | now, at twice the rate |
| --- | --- | --- |
| `many-rooms` | 1.0: 5.6, holds | 4.3 to 5.6 in its last four seconds, on 2.2 cores. Our time limit ended it before its audit |
| `no-locality` | 0.5: 9.9, holds | 21, with nothing refused: missed |
| `large-posts` | 0.3: collapses | collapses too, and fails its audit, with 1.5 cores unused. Nothing was lost unsignalled |

`heavy-churn`, `one-busy-room` and the default rate were not run.
