# The gate with a death as a move

Every run of [the gate's](../benchmarks/README.md#the-gate) rows, the shapes and the peers since [the new store](the-gate-with-the-new-store.md). The machine is a virtual one with 32 cores (an EPYC), and a fresh one for each build. The *wait* is how long all cores together waited for their host.

## The last runs

Each is a whole row with a fresh seed and no samplers, on `077bd924`, on one machine and in this order. The benchmark trained the cache itself, as the gate now does. Every audit passed, and every load was carried. `four` and `quiet-rooms` hold. The last column is `18c8d3ab`, on other machines and other seeds.

| Row | Seed | Wait, s | Calm p99, ms | Cores | Back, s | Worst second, ms | Refused; failed | Before |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `four` | 14842338 | 3 | 18.9 | 2.8 | | 24 | 0; 0 | 43 ms on a busy host, and failed |
| `death` | 9660897 | 1 | 11.1 | 1.5 | 4.5 | 176 | 1,150; 0 | 4.5 to 5.1 s; 182 to 222 ms |
| `partition` | 3685571 | 24 | 29.8 | 2.5 | 5.8 from the heal | | 158,533; 118,809 | 7.7 s on a busy host |
| `five` | 3785775 | 7 | 20.9 | 2.7 | 7.4 | 807 | 10,580; 0 | 10.6 s; 4,915 ms, and failed |
| `zone` | 1738175 | 1 | 19.7 | 1.8 | 8.5 | 3,162 | 23,590; 0 | 10.0 s; 1,417 ms |
| `dense-death` | 10715628 | 2 | 50.4 | 5.2 | 9.4 | 8,061 | 260,823; 2,837 | 10.8 s, above capacity |
| `quiet-rooms` | 8512677 | 4 | 21.4 | 3.7 | 11.6 | 1,012 | 57,819; 571 | 17.0 s on an earlier build |
| `busy` | 2477532 | 0 | 18.6 | 2.2, or 67 µs a post | | 33 | 0; 0 | 23 ms; 80 µs |
| `everyday` | 14940980 | 1 | 11.5 | Just over 1.1 | | 17 | 0; 0 | 12.2 ms; 1.2 cores |
| `death` | 3696374 | 0 | 10.7 | 1.4 | 4.4 | 168 | 1,083; 0 | |

Two figures are worse than before: `zone`'s worst second, and `dense-death`'s calm p99, which was 43 ms. Neither is traced. `four` took 20 ms on `d9cf6ba9` on a quieter host, so its step from 43 ms is mostly the host's. `dense-death` and `quiet-rooms` have each failed on an earlier build for refusals just past the audit's 10 s, and have passed only this once since.

Not run on any of these builds: `sick-machine`, `zone-in-repair`, `empty-return` without past members, `surge`, and the whole of `stadium` and `flood`.

## The runs on the way

Each was made once, on the workload's own seed or one of an earlier failure, with `benchmarks/machines/look.py`. Most are **shorter than the gate's rows**, with the fault moved forward. A *watched* run has agents in two nodes, which take about 0.1 cores, and a profiler in one. A and B ran without the trained cache.

| Build | What it adds |
| --- | --- |
| A, `d9cf6ba9` | Nothing but a trace of each join and leave |
| B, `90362503` with that trace | Acknowledgements that outlive a zone and a node |
| C, `99a296fc` | Volumes, W1672's cure, entrusted requests, and presence on a beat |
| D, `5409f15b` | Shorter frames, edits, and a starved node that sheds its busiest processes |
| E, D with what became `1c96bef4` | A death as a move, and nothing else |
| F, `0c028253` with counters and the paced saving | Packed entries, longer rounds of sealing, and handovers in pages |
| G, `7c9f7b16` | Cheaper sealing, and the compiler set aside in a recovery |
| H, `477c656a` | Rolling upgrades |
| I, `c6676152` | T1791's cure: an owner's window opens again |

| Row | Build | Wait, s | Calm p99, ms | Calm cores | Back, s | Worst second, ms | Refused; failed | Audit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `four`, no profiler | A | 123 | 20 | 3.2 | | 26 | 0; 0 | Passes |
| `four-doubled`, watched | C | 6 | 38 | 4.6 | | 68 | 0; 0 | Passes |
| `five`, watched | B | 8 | 22 | 2.6 | 9.5 | 2,200 | 61,800; 8 | **Fails:** one timeout was signalled in the warm-up's first second |
| `five` | D | 2 | 38 | 2.7 | 10.7 | 4,260 | 108,000; 1,050 | **Fails:** 5,005 refusals over 10 s after the death |
| `five` | E | 1 | 41 | 2.8 | 8.0 | 754 | 11,700; 0 | Passes |
| `five`, watched | F | **117** | | 2.9 | | 9,896 | | **Fails:** 67,669 late refusals, 3,882 timeouts and 713 signals after 5 s. The bystanders' p99 was still 9 s at the end, 18 s after the death |
| `five`, watched | H | 17 | 30 | 3.0 | 9.5 | 3,330 | 89,400; 2 | Passes |
| `five` | I | 2 | 21 | 2.3 | 6.8 | 434 | 10,600; 0 | Passes |
| `death` | D | 1 | 18 | 1.4 | 4.9 | 717 | 1,780; 0 | Passes, with 146,000 suspensions |
| `death` | E | 2 | 19 | 1.4 | 4.6 | 151 | 1,140; 0 | Passes, with none |
| `dense-death`, watched | F | 9 | 33 | 4.7 | 9.1 | 9,830 | 367,000; 16,800 | **Fails:** 1,292 late refusals |
| `quiet-rooms`, no profiler | A | 183 | 24 | 3.1 | 15.7 | 795 | 95,300; 10,600 | Passes |
| `quiet-rooms` without the return, watched | H | 5 | 21 | 2.1 | 12.1 | 741 | 55,000; 658 | **Fails:** 2,102 late refusals |
| `zone`, watched | H | 3 | 26 | 1.7 | 10.8 | 6,420 | 36,300; 24 | Passes |
| `starved`, no profiler | A | 295 | 27 | 4.0 | 0.2 after its end | 57 | 73,300; 5,650 | **Fails:** W1672 once, and 99 posts failed early in the warm-up |
| `starved` | E | 1 | 22 | 3.1 | 0.0 after its end | 39 | 0; 0 | Passes |
| `empty-return-past`, whole, watched | B | 1 | 21 | 2.1 | 12.7 | 864 | 53,300; 2,760 | **Fails:** 115 refusals at one moment, 89 s after the return |
| `empty-return-past`, whole, beside another run | I | 2 | 17 | 1.7 | 10.2 | 713 | 28,900; 81 | Passes |
| `faults-in-a-surge`, whole, watched | B | 0 | | 0.9 | 27 | 844 | 649; 2 | Passes |
| `bad-evening`, whole, watched | C | 9 | 15 | 1.6 | 31 | 803 | 9,190; 3 | Passes |
| `stadium`'s first event, watched | C | 1 | 15 | 1.7 | 10.7 to join | 255 | 0; 0 | Passes |
| `flood` of 20 s, watched | F | **112** | 26 | 3.4 | 5.0 after its end | 10,300 | 5.9 million; 5.3 million | Passes. It accepts 145,000 posts a second, 24% below its best |
| `everyday`, watched | C | 8 | 11.7 | 1.2 | | 20 | 0; 0 | Passes |
| `busy`, watched | C | 0 | 24 | 2.7 | | 37 | 0; 0 | Passes, at 82 µs a post |
| `busy` after 70 s, watched | F | 5 | 23 | 2.6 | | 39 | 0; 0 | Passes, at 79 µs |
| `busy`, watched | G | 1 | 20 | 2.5 | | 30 | 0; 0 | Passes, at 74 µs |

Of these builds only D and E shared a machine, so only that pair shows one change by itself. `five` took 6.8 to 9.5 s on builds with the same design, and did not recover while its host took 3.6 of its 30 cores. It has next to no slack.

## The peers and the shapes

These are single runs of 10 to 20 s on G, and NATS ran on H. Pekko, NATS and the shapes ran two at a time on separate cores, so none of this is a capacity by [the peers' rule](../benchmarks/peers/README.md).

| Load | Troupe's p99 | The peer's p99 |
| --- | --- | --- |
| Durable posts a second on the same 12 cores, against JetStream | 20 ms at 101,000 | 9 ms at 25,000; 48 at 50,000; 122 at 75,000; 296 at 100,000 |
| `steady` in memory at 1.3 million, against Pekko with relays | 42 ms, on 3.1 cores a node | 61 ms, on 3.8 |
| The same at 1.9 million. Both carry 1.85 million | 9.3 s, with 176,000 failed posts | 1.7 s |
| Through sockets on 4 cores, durable, against NATS, at 54,000, 81,000, 110,000 and 155,000 deliveries a second | 13, 30, 297 and 1,491 ms; 39 µs a delivery | 7, 9, 14 and 1,778 ms; 37 µs |

The NATS peer no longer compiled, since no build covers it.

| Shape, durable | p50; p99, ms | Carried |
| --- | --- | --- |
| `one-busy-room` | 3.3; 8.4 | All |
| `no-locality` | 7.1; 19 | All |
| `many-rooms` | 4.7; 21 | All |
| `heavy-churn` | 8.9; 29 | All |
| `busy-room-of-large-posts`, with its kill | 6.7; 9,306 | 96%, and 489 posts failed |
| `large-posts` | 328; 815 | **42%**, and 35% when it was watched on H |

All passed their audits. The worst gap is `large-posts`, at 460 to 570 µs a post, or about 100 MB a second. Of its 3.5 cores, the store's helpers take 1.16: sealing 0.39, of which 0.23 are reads of the table, and repairs 0.26, though nothing has failed. Sending takes 0.5, the collector 0.3 and compaction 0.24. Writing the volumes takes only 0.08. `d9cf6ba9`, which has no volumes, carries 42% too.

## What stands in the way

- **`busy`** uses 2.5 of 4 cores while 1.4 threads wait for one, so its p99 is a matter of bursts. The workers take 1.15, the store's helpers 0.61 and the log's thread 0.32. The largest single item is the kernel's switching and waking of threads, at 0.24.
- **A recovery is bound by CPU.** In `quiet-rooms` a survivor uses 7.4 of 8 cores: the workers 3.1, the collector 1.0, the store's helpers 0.9 (0.35 in `RocksStorage.get`), and the log, names and the compiler 0.4 each. In `zone` it uses 2.9 of 3, and the compiler has 0.39 despite the cache.
- **Under a flood** sealing takes 0.5 cores and the look for late seats 0.13, and 1.8 of 8 cores stay unused.

## What was the benchmark's own

- **Saving a dying node's clients took all of its cores for a second.** That second's p99 was 60 to 84 ms, and it lifted the calm p99 of the short `five` from 22 to about 40 ms. The saving is now spread over half of its lead. The worst such second was then 60 ms on a busy host, and 42 and 31 on quiet ones. `zone`, whose lead is 2 s, still had 60.
- **Its records are cheaper.** A latency took four atomic operations and now takes one, a ledger's entry stores no reference, and old connections are closed from a queue instead of by a timer each. In `busy`, recording a latency and encoding an entry had taken 0.03 of the benchmark's 0.23 cores. The gain was not measured by itself, and cannot be much more than 1% of a node.
- **The rest stays.** The largest item is the posting thread's 2,000 wake-ups a second, at 0.04 cores. A coarser tick would batch the posts for the system, and so change the workload. The others are cache misses of 0.01 cores or less. The retries cost what they did.
- **`surge` is carried whole,** so `flood`, at eight times the rate, now tests admission.

## What edits cost

`busy` ran for 10 s on `c8e291e5` without, with, with and again without the commits for edits, erasing and retention, with no cache, and at first beside a test on other cores. It took 82, 78, 71 and 78 µs a post, at a p99 of 25, 24, 18 and 24 ms. So they cost less than the noise. `death` was not compared. A first try gave nothing, since a timeout of 70 s ended its runs during their audits.
