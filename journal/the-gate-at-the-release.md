# The gate at the release

Every run of [the gate's](../benchmarks/README.md#the-gate) rows since [a death became a move](the-gate-with-a-death-as-a-move.md). The machine is a virtual one with 32 cores (an EPYC), and a fresh one for each group of runs. The *wait* is how long all cores together waited for their host.

## The last runs

Each is a whole row with a fresh seed and no samplers, on `c16ed01a`, on one machine and in this order. Every audit passed, and every load was carried. `four`, `partition`, `five` and `quiet-rooms` hold, and `death` holds once in two runs. The last column is `077bd924`, on another machine and other seeds.

Two things changed besides the product. Nodes that run as root now keep `CAP_SYS_NICE` in rows with a silent kill or a cut, which they did not before. And the audit has [R2125's](bugs/R2125-a-second-fault-is-timed-from-the-first.md) change.

| Row | Seed | Wait, s | Calm p99, ms | Cores | Back, s | Worst second, ms | Refused; failed | Before |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `four` | 13082464 | 6 | 18.6 | 2.7 | | 27 | 0; 0 | 18.9 ms |
| `death` | 3359721 | 0 | 11.1 | 1.4 | 4.3 | 109 | 1,154; 0 | 4.5 s; 176 ms |
| `partition` | 613759 | 1 | 25.5 | 2.4 | 4.9 from the heal | | 158,026; 117,350 | 5.8 s |
| `five` | 8117356 | 1 | 20.9 | 2.8 | 6.9 | 350 | 5,726; 0 | 7.4 s; 807 ms |
| `zone` | 600314 | 0 | 19.5 | 1.9 | 8.4 | 692 | 21,484; 0 | 8.5 s; 3,162 ms |
| `busy` | 876182 | 0 | 17.5 | 2.3, or 72 µs a post | | 22 | 0; 0 | 18.6 ms; 67 µs |
| `everyday` | 13144467 | 0 | 10.8 | 1.2 | | 15 | 0; 0 | 11.5 ms; just over 1.1 cores |
| `dense-death` | 2039369 | **41** | 174 | 5.6 | 13.9 | 2,785 | 90,626; 543 | 9.4 s; calm p99 50 ms |
| `quiet-rooms` | 5991604 | 2 | 18.2 | 3.6 | 10.0 | 614 | 37,130; 3 | 11.6 s |
| `death` | 15325989 | 0 | 11.5 | 1.6 | 4.6 | 149 | 1,118; 0 | 4.4 s; 168 ms |

Three rows are worse than before. `busy` and `everyday` take more CPU. `dense-death` is much slower, and it is not known how much of that is its host's wait. `partition` and `five` hold by a tenth of a second, and ran once. On its own seed, `partition` took 6.6 and 7.1 s on the builds below.

Before the second `death`, two rows that had failed ran again on their own seeds, with `look.py` and a quiet host:

- `faults-in-a-surge` passes, with 652 posts refused and 2 failed. Since its failure both the product and the audit have changed.
- `empty-return-past` passes. It was back in 10.0 s, with 21,200 posts refused and 2 failed. Its failure on a busy host is not traced, and nothing was changed for it.

Not run on any of these builds: `stadium`, `four-doubled`, `empty-return` without past members, a restart of all nodes, and the peers. `sick-machine` and `zone-in-repair` ran only on B below.

## The runs on the way

Each was made once, on the workload's own seed, with `benchmarks/machines/look.py` and the trained cache. `zone`, `five`, `partition`, `dense-death`, `flood`, `surge` and `starved` **end earlier than the gate's rows**, and `five` has its kill at 15 s. A *watched* run has agents in two nodes, which take about 0.1 cores, and a profiler in one.

| Build | What it adds | Machine |
| --- | --- | --- |
| A, `280d7acd` | Nothing | 1 |
| B, `f2deee9a` | The chat's packages, and the manual | 2 |
| C, `17ad1417` with trial priorities | The holder's own thread, D2000's cure, and keys that are read once | 3 |
| D, `18b5f8d9` | The same without those priorities, 15 minutes later | 4 |
| E, `8c68eefc` | Wider windows for seats, and no more work for a slow one | 5 |
| F, E with what became `317abcab` | Isolated nodes keep `CAP_SYS_NICE`. The compiler had `SCHED_IDLE`, which is a niceness again since `dc719f3e` | 5 |
| G, `b0d5a41c`, without F's change | T2095's cure: more places at a busy node's door | 6 |

| Row | Build | Wait, s | Calm p99, ms | Calm cores | Back, s | Worst second, ms | Refused; failed | Audit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `zone`, watched | A | **99** | 124 | 1.9 | 11.7 | 3,342 | 25,700; 62 | **Fails:** 985 late refusals |
| `zone`, watched | C | 15 | 37 | 1.7 | 9.8 | 856 | 19,000; 0 | Passes |
| `zone`, watched | D | 2 | 22 | 1.6 | 9.7 | 877 | 18,900; 0 | Passes |
| `zone`, watched, with a later C2 | D | 0 | 36 | 1.8 | 8.7 | 938 | 19,400; 0 | Passes |
| `zone` | E | 4 | 20 | 1.7 | 9.2 | 1,016 | 19,300; 0 | Passes |
| `zone` | F | 0 | 23 | 1.7 | 8.3 | 721 | 17,800; 0 | Passes |
| `five`, watched | A | **144** | 87 | 3.1 | 10.5 | 6,291 | 155,000; 504 | **Fails:** 4,729 late refusals |
| `five`, watched | C | 1 | 21 | 2.4 | 7.6 | 457 | 5,940; 0 | Passes |
| `five`, watched, with a later C2 | D | 7 | 24 | 2.5 | 7.0 | 496 | 5,570; 0 | Passes |
| `five` | E | 1 | 22 | 2.5 | 7.1 | 516 | 7,180; 0 | Passes |
| `five` | F | 1 | 25 | 2.4 | 6.9 | 485 | 5,520; 0 | Passes |
| `partition`, watched | A | **129** | 53 | 2.6 | 8.0 from the heal | | 163,000; 124,000 | Passes |
| `partition`, watched | C | 1 | 25 | 2.3 | 6.6 | | 159,000; 120,000 | Passes |
| `partition`, with the minority watched | F | 0 | 24 | | 7.1 | | 157,000; 118,000 | Passes |
| `dense-death`, watched | D | 1 | 41 | 4.2 | 10.3 | 6,717 | 119,000; 109 | **Fails:** 104 late refusals, and two timeouts in the warm-up that are not traced |
| `dense-death` | G | 1 | 41 | 4.4 | 9.7 | 1,900 | 87,300; 4 | Passes |
| `busy`, watched, beside the next | C | 0 | 25 | 2.5, or 73 µs a post | | 53 | 0; 0 | Passes |
| `everyday` on three cores a node, watched | C | 0 | 14 | 1.2 | | 29 | 0; 0 | Passes |
| `flood` of 20 s, watched | C | 0 | 18 | 2.9 | 5.0 after its end | 10,000 | 4.6 million; 4.0 million | Passes. It accepts 211,000 posts a second, 16% below its best |
| `surge` | G | 1 | 20 | 2.9 | 0 after its end | 42 | 0; 0 | Passes, and is carried whole |
| `starved` | G | 1 | 20 | 2.8 | 0 after its end | 27 | 0; 0 | Passes |
| `sick-machine` | B | **1,775** | 15 | 1.3 | 0.05 after each end | 10,800 | 23,600; 5,340 | Passes |
| `zone-in-repair` | B | 31 | 21 | 0.6 | 4.0 and 8.2 | 1,745 | 724; 0 | Passes |
| `bad-evening` | G | 4 | 18 | 1.3 | 31 | 352 | 6,590; 0 | Passes |
| `faults-in-a-surge` | G | 0 | | 0.7 | 27 | 819 | 658; 2 | **Fails:** 7,017 signals took over 5 s. The first is a `NAME_LOST` 7.2 s after the kill, as another node's pause ended |
| `empty-return-past` | G | **436** | 84 | 2.4 | 14.7 | 8,390 | 145,000; 12,000 | **Fails:** 970,245 `NAME_LOST` and 14,229 retried posts that no event explains. The first retry is in the warm-up |
| `sockets/node-death` with `--sockets`, on 18 cores | A | 20 | 25 | 0.8 | 5.1 | 109 | 65; 0 | Passes |

Only two pairs shared a machine and differ by one change, and each ran once:

- **Priorities** (E and F) took 0.9 s from `zone` and 0.2 s from `five`. They had never acted in a row with a silent kill or a cut, because those nodes ran in a user namespace.
- **A later C2** (`-XX:Tier2InvokeNotifyFreqLog=17 -XX:Tier2BackedgeNotifyFreqLog=19`) halved the compiler's 0.37 cores in `zone`'s recovery and took 1 s from it. But the compiler was then still at work in calm, where the p99 rose from 22 to 36 ms.

`zone`'s worst second of 3.2 s was not for want of CPU. The bystanders' p99 was 0.9, 1.5, 2.4 and 3.3 s in the four seconds after the kill, until the dead nodes' streams ended. That was D2000. The kill's own second still has 650 to 740 ms in every run, and the next 15 to 19 ms.

## Large posts

`shapes/large-posts` ran for 15 s on 12 cores, watched. Its three nodes share one disk, which takes 2.5 GB/s from `dd`.

| Build | Carried | CPU for a post, µs | Written, GB/s | Disk busy | Audit |
| --- | --- | --- | --- | --- | --- |
| B | 39% | 426 | 0.8 to 1.3 | 60 to 86% | Passes |
| With repairs that give way | 40% | 441 | 0.9 to 1.0 | 70 to 83% | Passes |
| That with a wider window for each seat, on the same machine | 38% | 390 | 0.7 to 1.3 | 71 to 86% | **Fails:** its cores were under 75% busy, so nothing excuses its refusals |

So the guess that the window held it back was wrong, or not the whole cause.

## What edits cost a death

`death` ran for 20 s on `c8e291e5` without and with the commits for edits, erasing and retention (`173dc800`), on one machine and in this order. All passed their audits.

| Edits | Seed | Wait, s | Back, s | Worst second, ms | Cores in calm; in the recovery |
| --- | --- | --- | --- | --- | --- |
| Without | 7701 | 209 | 5.6 | 741 | 1.75; 2.43 |
| With | 7701 | 35 | 5.1 | 285 | 1.68; 2.43 |
| With | 7702 | 122 | 5.0 | 432 | 1.75; 2.31 |
| Without | 7702 | 346 | 6.0 | 1,110 | 1.87; 2.51 |
| Without | 7703 | 537 | 5.8 | 852 | 1.82; 2.48 |
| With | 7703 | 104 | 5.2 | 365 | 1.90; 2.40 |

No cost shows. But the host was busy, and took more from each run without edits, so a small cost in time would be hidden. The cores are alike.

## What stands in the way

- **A recovery is bound by CPU.** In `dense-death` a survivor uses 7.0 of 8 cores: the workers 3.0, the collector 0.8, the store's helpers 0.7 and the compiler 0.4. In `zone` it uses 2.7 of 3.
- **After a partition** the late ones are no small tail. Of 157,000 returns to a room that took over 4.5 s, none was on the majority's side. A node of the minority uses 3.7 of its 4 cores, of which `RocksStorage.get` has 0.19.
- **`busy`** uses 2.5 of 4 cores while 1.6 threads wait for one. The workers take 1.24, the store's helpers 0.56 and the holder 0.22.
- **`flood`** accepts 231,000 to 262,000 posts a second for 12 s. Then it falls to 90,000 for 3 s, with idle cores and a backlog of 624 ms in the store. That stall is not traced.

## What was the benchmark's own

On a full survivor of thirty machines, the benchmark's retries took 0.3 cores. Those in doubt each had a timer, and now share the others' wheel of milliseconds. The clients of 32 retries are now found in one loop, so that the cache misses overlap. **The gain was not measured by itself.** The look at every open post, four times a second, stays: a slower one would delay retries, and so change the workload. A dying node's saving of its clients is unchanged too.

`NatsPeerTest` now compiles the NATS peer.
