# The gate with the new store

Every run of [the gate's](../benchmarks/README.md#the-gate) rows while the log's own files, the table of heads, the trained cache and the shorter pauses were built. [The earlier runs](the-gate-with-durable-posts.md) are not like for like: a quarter of the clients now post without `after` and sign in without a cursor. The machine is a virtual one with 32 cores (an EPYC), and a fresh one for each build.

## The last runs

Each is a whole row of the gate with a fresh seed and no profiler, on `18c8d3ab` after `bin/tidewire train` unless it says otherwise. None was repeated, but for `death`. The first eight shared one machine and ran in this order, and its host was busy at first. No row holds.

| Row | Seed | Wait, s | Calm p99, ms | Cores | Back, s | Worst second, ms | Failed posts | Audit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `four` | 13978956 | **753** | 42.8 | 3.9 | | 60 | 0 | **Fails:** 4 changes were unconfirmed in calm. No post was refused |
| `partition` | 10715355 | **310** | 63 | 2.9 | 7.7 from the heal | | 122,953 | Passes |
| `death`, on `9946d3e8` | 3756840 | 105 | 18.0 | 2.1 | 6.2 | 494 | 0 | Passes |
| `death` | 8434622 | 48 | 19.3 | 1.9 | 5.1 | 222 | 0 | Passes |
| `death`, on `9946d3e8` | 2236367 | 30 | 12.7 | 2.0 | 6.4 | 598 | 0 | Passes |
| `death` | 4427731 | 0 | 13.2 | 1.5 | 4.6 | 217 | 0 | Passes |
| `death`, on `9946d3e8` | 2571136 | 1 | 12.5 | 1.8 | 5.3 | 371 | 0 | Passes |
| `death` | 3525065 | 0 | 14.2 | 1.6 | 4.5 | 182 | 0 | Passes |
| `five` | 10157339 | 6 | 21.8 | 3.3 | 10.6 | 4,915 | 1,972 | **Fails:** 8,172 posts were refused over 10 s after the death |
| `zone` | 14537675 | 3 | 37.9 | 2.0 | 10.0 | 1,417 | 3 | Passes |
| `busy` | 3708117 | 0 | 22.7 | 2.6 | | 33 | 0 | Passes, at 80 µs a post |
| `everyday` | 9104531 | 0 | 12.2 | 1.2 | | 16 | 0 | Passes |
| `dense-death` | 5090645 | 4 | 42.5 | 5.9 | 10.8 | 9,634 | 114,606 | Passes, but above capacity |
| `sick-machine`, on `b22121bd` with no cache | 10443874 | 31 | 14.9 | 1.4 | 39 for the rooms | 9,306 | 3,405 | Passes |

`9946d3e8` has no cache, and no client without `after`. The host grew quieter during the pairs of `death`, which favours the later of each pair, so the last pair says most. `busy` took 72 µs on G, in a shorter run with another seed on another machine. Whether the 80 are a step back was not tried. Not run on the last build: `quiet-rooms`, `four-doubled`, `stadium`, `surge` and `zone-in-repair`. Not run on any of these builds: `starved`, which the audit now judges more strictly, both `empty-return` rows, `bad-evening` and `faults-in-a-surge`.

## The runs on the way

Each was made once, so a difference of a tenth means little. They are **shorter than the gate's rows**: 15 to 55 s after the warm-up, with the fault moved forward. A *profiled* run sampled one or two nodes every 10 ms in a few windows, and read every node's meters each second. The *wait* is how long all cores together waited for their host. From C on, `bin/tidewire train` had been run.

| Build | What it adds |
| --- | --- |
| A, `dc291023` | Only the stricter benchmark, and reads of a store beside its writes |
| B, `dde9409c` | A pause goal of 8 ms, trap limits of 1, and the cure of W1201 |
| C, `476aabe8` | The new store, the cache, and wider windows for sign-ins |
| D, `04ffc3f8` | Rooms that start on demand, catching up from the relay, and priorities for serial threads |
| E, `40c9ca7d` with what became `5763e305` | Paced sealing, streams on the beat, paced sign-ins, and earlier suspensions |
| F, `343ca554` with what became `ec01ea50` | Copies of the heads' rows in memory, and half of every worker for a lasting recovery |
| G, `46ef6c65` with the same | A longer beat on a node that is short of cores, and fewer wake-ups |

| Row | Build | Seed | Wait, s | Calm p99, ms | Calm cores | Back, s | Failed posts | Audit, and other figures |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `five`, profiled | A | 15424587 | 126 | 85 | 3.9 | 24.4 | 45,876 | **Fails:** 279,120 slow sign-ins, posts set back, 3 unconfirmed changes, 2 `rejoined` |
| `five`, with B's JVM options | A | 7068634 | 31 | 27 | 3.1 | 21.7 | 33,919 | **Fails:** 91,227 slow sign-ins, posts set back, 42 unconfirmed changes, 3 timeouts in the warm-up |
| `five`, profiled | C | 975833 | 25 | 43 | 3.6 | 16.2 | 36,630 | **Fails:** 1,087 slow sign-ins, posts set back, 68 unconfirmed changes, 7 timeouts in the warm-up |
| `five`, profiled | D | 6749605 | 156 | 78 | 3.3 | 15.4 | 14,610 | **Fails:** 77 slow sign-ins, posts set back |
| `five`, profiled | E | 8322545 | 513 | 119 | 3.7 | 15.5 | 110,629 | **Fails:** 102 slow sign-ins, 5,707 late signals. Above capacity, and 70% of the clients saved |
| `five`, profiled | F | 1377058 | 3 | 20 | 2.9 | 9.9 | 310 | **Fails:** 2,260 posts refused over 10 s after the death. Worst second 3.4 s |
| `death`, profiled | D | 3270496 | 61 | 17 | 1.9 | 5.3 | 0 | Passes. Worst second 553 ms |
| `death` | E | 10898989 | 38 | 15 | 1.7 | 5.2 | 0 | Passes. Worst second 404 ms |
| `dense-death`, profiled | D | 2519669 | 32 | 234 | 5.7 | 13.3 | 523,301 | **Fails:** 4 missed deliveries. It carried 83%, above capacity, with a quarter of the clients saved |
| `zone` | F | 9603650 | 13 | 35 | 2.2 | 12.2 | 26 | Passes |
| `zone-in-repair`, 125 s, profiled | B | 4206007 | 8 | 32 | 0.6 | 8.9 | 0 | Passes. Set up in 98 s. The dead node's seats were replaced 48 to 55 s after its death, with little history |
| `partition`, profiled | G | 6720033 | 37 | 37 | 2.8 | 5.5 from the heal | 120,097 | Passes |
| `quiet-rooms` | G | 10783424 | 6 | 28 | 3.7 | 17.0 | 17,784 | **Fails:** one join unconfirmed in calm |
| `stadium`, its first event, profiled | B | 9584124 | 15 | 23 | 1.9 | | 0 | Passes. All are in after 13.5 s |
| `four-doubled`, profiled | C | 567312 | 6 | 55 | 5.7 | | 0 | **Fails:** 7 changes unconfirmed in calm. No post was refused |
| `surge` | G | 3479655 | 4 | 26 | 3.8 | | 0 | Passes. It carries three times the rate on 6.1 to 6.8 cores and refuses nothing, so it no longer tests admission |

All of these passed their audits:

| Build | `everyday`: p50, p99, cores | `busy`: p50, p99, CPU a post |
| --- | --- | --- |
| A, profiled | 4.8 ms, 15.2 ms, 1.6 | 10.4 ms, 39 ms, 82 µs |
| C, profiled | 4.6, 12.6, 1.6 | 8.4, 37, 87 |
| D | 5.0, 13.8, 1.67 | |
| D with a holder that lingers for up to 4 ms | 5.6, 13.1, 1.57 | |
| E | 6.0, 14.8, 1.48 | |
| `40c9ca7d` with commits at common multiples of 4 ms | 7.6, 16.9, 1.57 | 8.6, 36, 93; profiled, and above capacity |
| F | | 6.9, 19.1, 79 |
| `343ca554` with those, and one sync a round | 7.8, 16.3, 1.38 | 7.2, 18.6, 81 |
| G | | 7.9, 18.9, 72 |
| G without the cache | | 7.6, 20.7, 71 |

From D on `everyday` had the seed 5120731, and from F on `busy` had 771203.

## Where a recovery's time goes

These are seconds from the fault, or from the heal, until half, 90% and all of the clients' rooms were live again. The ledgers give them. A displaced client waits for 3 s by the workload's rule.

| Row | Build | Survivors are told | Survivors are live | Displaced clients' sessions are opened | They are live |
| --- | --- | --- | --- | --- | --- |
| `five` | C | 3.6, 3.9, 4.1 | 6.0, 8.3, 9.9 | 6.4, 8.8, 9.8 | 9.9, 15.0, 16.2 |
| `five` | F | 2.5, 2.6, 2.7 | 4.9, 8.8, 9.9 | 5.1, 7.2, 8.5 | 6.9, 9.2, 9.9 |
| `death` | E | 2.4, 2.4, 2.5 | 3.6, 3.9, 4.2 | 3.8, 4.4, 4.8 | 4.4, 4.9, 5.2 |
| `zone` | F | 2.7, 2.9, 3.0 | 4.6, 5.2, 6.8 | 7.0, 9.5, 11.5 | 7.5, 10.2, 12.2 |
| `quiet-rooms` | G | 2.8, 3.3, 3.5 | 12.3, 16.0, 17.1 | 5.5, 7.8, 8.6 | 8.1, 13.2, 17.1 |
| `partition` | G | | 1.9, 4.2, 5.5 | | |

There is no long tail, and the nodes do not wait: they use 5.6 of 6 cores in `five`, 2.85 of 3 in `zone`, and 7.0 to 7.7 of 8 in `quiet-rooms`. In `five` on F, the workers have 2.1 cores, of which the recovery's own turns are a third. The store's threads have 0.7, the collector 0.6, the log's thread 0.4, the network's 0.3, and the compiler, names, state and compaction 0.2 each. The benchmark's own threads take 0.3. A survivor's calm load takes 3.6 cores once the displaced clients post again. So with the 3 s of waiting, the 2 cores that are left would have to do the recovery in 8 core-seconds to meet 7 s, and it takes about 17.

In `everyday` on C, sockets take 38% of the samples, waking and parking threads 12%, and all processes together 11%. A sync of 4 kB takes 0.14 ms there, so its p50 consists of hops and beats.

## What was the benchmark's own

- **Some of the "busy host" may be fresh memory.** The first run on each fresh machine waited for its host for 25 to 513 s when its nodes were dense, and later runs for far less. From F on, 108 GB were touched before the first run, and `five` waited for 3 s. So part of the step from E to F is the quieter host. But the last `four` waited for 753 s after the same touching, so a host can also simply be busy.
- **The 4 missed deliveries came again.** All four had no entry at all for one room, whose post from the warm-up is stored. The dying node had saved only a quarter of its clients in the 2 s before its kill. An unsaved client leaves no entry of the time before, and if its user leaves the room before it is back, it leaves none at all. That fits the four devices of one user, but the user's own entries were not read. The unsaved also signed in as new clients, which spared the recovery their catch-up. A node now saves for a second for each 50,000 users, and on several threads.
- **Displaced clients came late.** All were taken in before the first was connected, which took 1.5 to 2 s in `five`. From C on they connect meanwhile.
- **`everyday` carries what its seed draws.** A few large rooms make its messages vary by 1.5% in 30 s, so about one seed in ten falls below the gate's 98%. In six runs, the messages that were carried matched those of the ledgers' posts within 0.1%. One earlier run had 95%.

## Not traced

- **A lone join or leave is unconfirmed after 3 s in calm,** on nodes of a million processes, while the p99 is 28 to 55 ms. It failed `four-doubled`, `quiet-rooms` and the last `four`, the first two on quiet hosts. The log says that the clerk has not answered, after no failed try.
- **3 and 7 timeouts were signalled in `five`'s warm-up,** 0.7 and 2 s after its start. None was seen from D on.
