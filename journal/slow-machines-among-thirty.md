# Slow machines among thirty

## The questions, written before any machine was borrowed

One machine holds four nodes of `thirty.json`'s size, so each has three peers there and no host takes its cores.

1. Where does the time go after the first fixes of 0.1.0? A node now lapses when it is 4 s behind, and `Live` asks the owner. Neither has met thirty machines.
2. Once slow nodes give up rooms, commits and clients: does the audit pass, and how far is the calm p99 above the echo's?
3. Does `full-scale.json` pass its audit on 120 machines with durable posts?
4. Do three nodes with a disk each carry all of `large-posts`?
5. What does each way to shorten a post's waits gain by itself? Four local nodes showed nothing, since their leads stay short. Thirty machines of four cores have the same streams and packets.

**No stored post was lost, and the calm tail is shorter, but no run passed its audit, and 120 machines did not recover from a partition.** [The last section](#what-stands-in-the-way) has the figures. The method and the limits are those of [the first runs](where-the-time-goes.md#method), but a repair's limit now counts from its wait of 45 s.

Each run was made once, on other hosts each time, so no pair of them shows a change's gain. **No machine was left out.** The answers to questions 4 and 5 are in [Six writes](six-writes.md) and [A batch sets off the beat](a-batch-sets-off-the-beat.md). The ledgers were too large to bring back, so a copy of the audit printed their cases before the machines went.

## Run 17: before

At `3d128684`, which has the first fixes after 0.1.0 and no work on speed.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 2.1 | 97.0 | 97.1 | 103.2 |
| Set-up: rooms | 0.1 | 4.9 | 6.5 | 11.0 |
| Set-up: sessions | 0.4 | 29.5 | 37.4 | 47.6 |
| One death: noticed | 3.0 | 3.1 | 3.1 | 3.2 |
| One death: rooms run | 3.0 | 4.0 | 4.0 | 5.0 |
| One death: clients live | 3.0 | 5.0 | 6.0 | not in time |
| One death: repair | 45.7 | 78.0 | 88.0 | not in time |
| 10 deaths: noticed | 3.0 | 3.4 | 3.6 | 3.7 |
| 10 deaths: rooms run | 3.1 | 8.0 | 10.0 | 12.0 |
| 10 deaths: clients live | 3.6 | 35.0 | 46.0 | 46.0 |
| 10 deaths: repair | 61.0 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 393,199 | 256 | 41.5/696 | 8.39 | 3.69/33.7 | 46.3/709 | 184/1.56k |
| One death: until clients are live | 370,161 | 348 | 76.8/3.15k | 9.28 | 4.14/45.5 | 549/1.9k | 356/2.64k |
| One death: afterwards | 373,961 | 295 | 52.7/901 | 8.72 | 3.86/33.3 | 58.4/2.57k | 244/2.28k |
| 10 deaths: until clients are live | 265,091 | 416 | 518/9.96k | 9.2 | 4.1/22 | 1.11k/6.36k | 1.63k/3.16k |
| 10 deaths: afterwards | 336,663 | 333 | 344/8.32k | 9.91 | 4.45/26.2 | 268/2.07k | 1.75k/3.33k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 16% | 1% | 3% | 2% | 3% | 6% | 9% | 2% | 59% |
| Set-up: rooms | 21% | 1% | 4% | 5% | 3% | 7% | 7% | 1% | 52% |
| Set-up: sessions | 28% | 6% | 3% | 4% | 2% | 6% | 6% | 1% | 46% |
| Calm | 35% | 2% | 1% | 2% | 3% | 7% | 8% | 1% | 40% |
| One death: until clients are live | 46% | 2% | 1% | 3% | 4% | 8% | 7% | 1% | 27% |
| One death: afterwards | 38% | 3% | 1% | 4% | 3% | 7% | 8% | 1% | 34% |
| 10 deaths: until clients are live | 55% | 9% | 1% | 5% | 3% | 8% | 4% | 0% | 14% |
| 10 deaths: afterwards | 50% | 12% | 1% | 7% | 4% | 8% | 4% | 0% | 13% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.27 | 0.87 | 3.18 | 0.06 | 0.57 | 2.94 | 0.13 | 0.1 | 498 | 8.96 | 31.5 |
| Set-up: rooms | 0.24 | 0.75 | 0.62 | 0.47 | 0.01 | 3.75 | 0 | 0 | 592 | 21.3 | 31.8 |
| Set-up: sessions | 0.24 | 1.08 | 0.51 | 0.59 | 0.89 | 0 | 0.99 | 0 | 2.9k | 55.4 | 868 |
| Calm | 0.34 | 1.1 | 0.57 | 0.4 | 0.56 | 4.38 | 0.74 | 0.16 | 2.18k | 14.2 | 26.8 |
| One death: until clients are live | 1.24 | 2.1 | 1.1 | 1.2 | 1.22 | 5.83 | 3.33 | 0.17 | 6.1k | 30.3 | 50.3 |
| One death: afterwards | 0.67 | 1.53 | 0.72 | 0.8 | 0.72 | 5.14 | 1.29 | 0.13 | 3.62k | 18.4 | 45.8 |
| 10 deaths: until clients are live | 68.8 | 4.46 | 2.47 | 2.29 | 2.41 | 11.4 | 23.1 | 0.17 | 12.2k | 58.4 | 111 |
| 10 deaths: afterwards | 37.4 | 3.64 | 2.1 | 1.58 | 4.14 | 16.1 | 7.46 | 0.18 | 14.1k | 47.8 | 83.2 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 21, 15, 12 | 2.1 stolen, 1.8 busy, 3.4 idle, 0 rooms, 13 ms paused | 0.3 stolen, 1.9 busy, 4.9 idle, 0 rooms, 9 ms paused |
| Set-up: rooms | 18, 19, 12 | 1.7 stolen, 3.1 busy, 2.1 idle, 61.5k rooms, 29 ms paused | 0.3 stolen, 2.6 busy, 4.3 idle, 67.2k rooms, 21 ms paused |
| Set-up: sessions | 18, 19, 12 | 1.3 stolen, 3.9 busy, 1.9 idle, 67.1k rooms, 52 ms paused | 0.2 stolen, 3.2 busy, 3.8 idle, 67.2k rooms, 55 ms paused |
| One death: rooms run | 29, 4, 13 | 0.3 stolen, 4.6 busy, 2.1 idle, 69.9k rooms, 30 ms paused | 0.4 stolen, 4.5 busy, 2.0 idle, 70.1k rooms, 29 ms paused |
| One death: clients live | 27, 7, 12 | 0.6 stolen, 5.2 busy, 1.0 idle, 70k rooms, 58 ms paused | 0.4 stolen, 4.5 busy, 2.1 idle, 70.1k rooms, 30 ms paused |
| One death: repair | 24, 12, 14 | 0.5 stolen, 4.0 busy, 2.5 idle, 71.3k rooms, 27 ms paused | 0.4 stolen, 3.8 busy, 2.7 idle, 71.3k rooms, 19 ms paused |
| 10 deaths: rooms run | 16, 19 | 0.4 stolen, 5.8 busy, 0.9 idle, 105k rooms, 82 ms paused | 0.2 stolen, 5.8 busy, 1.2 idle, 105k rooms, 70 ms paused |
| 10 deaths: clients live | 16, 19 | 0.4 stolen, 5.9 busy, 0.8 idle, 105k rooms, 78 ms paused | 0.2 stolen, 5.9 busy, 0.9 idle, 105k rooms, 58 ms paused |
| Calm: the typical post | 18, 7, 12 | 1.3 stolen, 3.9 busy, 1.6 idle, 67.6k rooms, 26 ms paused | 0.4 stolen, 3.3 busy, 3.1 idle, 67.7k rooms, 14 ms paused |

Nothing was lost, missed or repeated by the ledgers. **The rooms were not read back,** and the audit's cases were not printed. By the audit, the zone's last client was live after 62 s. Node 12 lost up to 4.7 cores, and had four of the five examples:

| Counted | Trace |
| --- | --- |
| 88,580 `NAME_LOST` | The example fell in the benchmark's own full collection before the warm-up, which paused node 12 for 2.0 s. It no longer makes one on separate machines |
| 24,297 late signals, 1.2 million dismissals and 9,610 slow sign-ins | Node 12 lapsed after the first death, and then rested with all its clients |
| 2,013 `NO_CONNECTION` | The example is a client that was signing in 10.4 s after the zone. A fault explains signals for 10 s, and the last rooms ran after 12 |

The set-up's memberships waited for node 12's two clerks, at which the open joins piled up, and which never got away ([W2731](bugs/W2731-a-busy-clerk-stays-on-a-slow-node.md)).

## Run 18: slow nodes give work away

At `697b0408`, with [yielding](a-slow-nodes-work.md), [shedding](shedding-clients.md), the waiting beat, presence on time and hurried repairs. Three quarters of the nodes tried other options of the collector, none of which was kept.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 2.1 | 78.5 | 80.0 | 80.6 |
| Set-up: rooms | 0.1 | 4.4 | 6.1 | 8.4 |
| Set-up: sessions | 0.4 | 23.6 | 24.6 | 25.2 |
| One death: noticed | 3.0 | 3.0 | 3.1 | 3.1 |
| One death: rooms run | 3.0 | 4.0 | 4.0 | 4.0 |
| One death: clients live | 3.0 | 5.0 | 6.0 | 11.0 |
| One death: repair | 45.7 | 53.0 | 88.0 | not in time |
| 10 deaths: noticed | 3.0 | 3.3 | 3.7 | 4.0 |
| 10 deaths: rooms run | 3.1 | 8.0 | 10.0 | 12.0 |
| 10 deaths: clients live | 3.6 | 29.0 | 41.0 | 42.0 |
| 10 deaths: repair | 61.1 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 398,637 | 257 | 42.2/241 | 8.19 | 3.6/23.6 | 49.4/249 | 184/565 |
| One death: until clients are live | 385,672 | 320 | 64.3/606 | 8.71 | 3.85/25.3 | 451/1.38k | 283/2.16k |
| One death: afterwards | 394,328 | 278 | 47.6/1.37k | 7.87 | 3.43/24.7 | 55.8/1.18k | 209/2.02k |
| 10 deaths: until clients are live | 246,658 | 455 | 614/10.1k | 7.8 | 3.4/19.9 | 1.07k/7.34k | 1.95k/3.39k |
| 10 deaths: afterwards | 350,754 | 301 | 197/6.13k | 8.33 | 3.66/32.2 | 230/2.97k | 1.15k/3.31k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 21% | 0% | 4% | 2% | 3% | 5% | 6% | 2% | 56% |
| Set-up: rooms | 24% | 1% | 3% | 3% | 3% | 6% | 5% | 1% | 56% |
| Set-up: sessions | 38% | 5% | 4% | 5% | 2% | 6% | 3% | 1% | 35% |
| Calm | 36% | 1% | 1% | 3% | 3% | 6% | 8% | 1% | 40% |
| One death: until clients are live | 45% | 2% | 1% | 3% | 4% | 7% | 7% | 1% | 31% |
| One death: afterwards | 39% | 1% | 1% | 4% | 3% | 7% | 6% | 1% | 37% |
| 10 deaths: until clients are live | 56% | 8% | 2% | 5% | 3% | 8% | 2% | 0% | 15% |
| 10 deaths: afterwards | 50% | 8% | 1% | 8% | 4% | 8% | 3% | 1% | 18% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.23 | 0.88 | 3.19 | 0.06 | 0.5 | 4.39 | 0.15 | 0.06 | 539 | 7.47 | 28.1 |
| Set-up: rooms | 0.16 | 0.72 | 0.61 | 0.5 | 0.01 | 3.58 | 0 | 0 | 455 | 15.6 | 36.8 |
| Set-up: sessions | 0.75 | 1.51 | 0.9 | 1.19 | 4.15 | 0 | 2.16 | 0 | 5.55k | 46.8 | 163 |
| Calm | 0.3 | 1.07 | 0.59 | 0.59 | 0.6 | 4.83 | 1.16 | 0.07 | 2.03k | 13.7 | 32.8 |
| One death: until clients are live | 1.01 | 2.4 | 0.92 | 0.94 | 2.79 | 7.67 | 0.83 | 0 | 5.03k | 25.1 | 58.4 |
| One death: afterwards | 0.95 | 1.38 | 0.62 | 0.75 | 0.59 | 5.25 | 1.33 | 0.1 | 3.1k | 14.5 | 44.9 |
| 10 deaths: until clients are live | 70.1 | 4.31 | 2.48 | 2.18 | 4.04 | 13.2 | 17 | 0.08 | 11.2k | 55.5 | 150 |
| 10 deaths: afterwards | 6.52 | 2.69 | 1.48 | 1.12 | 1.96 | 13.3 | 9.54 | 0.11 | 11.7k | 42.1 | 116 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 15, 16, 0 | 1.4 stolen, 2.6 busy, 2.9 idle, 755 rooms, 15 ms paused | 0.3 stolen, 2.3 busy, 4.5 idle, 1.87k rooms, 7 ms paused |
| Set-up: rooms | 16, 10, 0 | 0.8 stolen, 3.5 busy, 2.7 idle, 57.8k rooms, 17 ms paused | 0.1 stolen, 2.5 busy, 4.5 idle, 68.2k rooms, 16 ms paused |
| Set-up: sessions | 0, 10, 17 | 0.2 stolen, 6.0 busy, 1.0 idle, 70.7k rooms, 74 ms paused | 0.1 stolen, 4.1 busy, 3.0 idle, 68.7k rooms, 47 ms paused |
| One death: rooms run | 27, 28, 29 | 0.5 stolen, 4.6 busy, 2.1 idle, 72.6k rooms, 32 ms paused | 0.3 stolen, 4.2 busy, 2.5 idle, 72.7k rooms, 25 ms paused |
| One death: clients live | 0, 18, 16 | 0.6 stolen, 5.3 busy, 1.0 idle, 72.7k rooms, 42 ms paused | 0.2 stolen, 4.2 busy, 2.4 idle, 72.7k rooms, 25 ms paused |
| One death: repair | 0, 10, 11 | 0.7 stolen, 4.2 busy, 1.8 idle, 70.8k rooms, 14 ms paused | 0.3 stolen, 3.8 busy, 3.1 idle, 74.4k rooms, 15 ms paused |
| 10 deaths: rooms run | 26, 16 | 0.7 stolen, 5.7 busy, 0.9 idle, 83.9k rooms, 74 ms paused | 0.1 stolen, 6.0 busy, 1.1 idle, 116k rooms, 60 ms paused |
| 10 deaths: clients live | 14, 11 | 0.1 stolen, 6.3 busy, 0.7 idle, 114k rooms, 56 ms paused | 0.1 stolen, 5.9 busy, 1.2 idle, 116k rooms, 56 ms paused |
| Calm: the typical post | 17, 9, 10 | 2.4 stolen, 3.4 busy, 1.4 idle, 17k rooms, 19 ms paused | 0.3 stolen, 3.4 busy, 3.3 idle, 72.5k rooms, 14 ms paused |

**All 2,000,010 rooms were read back from the 19 survivors, and no post was gone or stored twice.** None of 1.8 billion deliveries was missed, but 4,616 are unaudited. By reading, those are of refused clients that left a doomed node before it had saved them. By the audit the zone's last displaced client was live after 45 s. The nodes shed 105,000 clients in all, whose posts on their way count as replayed, and so not in the p99. The audit gives the first death 11 s for its rooms, and 107 s for its clients, probably by those same few. The table's repairs include the balancing that follows: by the logs, the heirs were done 58 to 70 s after the first death.

| Counted | Trace |
| --- | --- |
| 21,458 sign-ins of over 5 s | 78% were on node 16, which lost up to 2.7 cores and lapsed twice. Its refusal of sign-ins flapped, and ended at each lapse. That was mended afterwards. About 1,300 waited there for 20 to 56 s, which was not |
| 1,580 signals after over 5 s | 1,109 came in the last 4 s of nodes 0 and 18, which were saving their clients for the benchmark. 304 were on node 10, which took rooms back during the zone's recovery and lapsed; it now waits. 163 were on node 16 |
| 2,659 `NO_CONNECTION` | 2,053 came 10 to 16 s after the zone, as in run 17. The rest came after second 226, while node 16 was lapsed |

**The code after this run has not met thirty machines.**

## 120 machines

`full-scale.json` with durable posts, at `06c70ce9`, on machines of four cores. Node 19 had no cache. The table knows only deaths, so its "afterwards" includes the partition of a zone from second 200 to 230.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 1.0 | 154.2 | 155.1 | 155.3 |
| Set-up: rooms | 0.1 | 3.9 | 10.7 | 11.4 |
| Set-up: sessions | 0.2 | 15.3 | 19.0 | 33.2 |
| One death: noticed | 3.0 | 3.0 | 3.1 | 3.4 |
| One death: rooms run | 3.0 | 4.0 | 4.0 | 4.0 |
| One death: clients live | 3.0 | 4.0 | 5.0 | 5.0 |
| One death: repair | 45.0 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 132,233 | 1.63k | 87/557 | 9.19 | 4.09/46.6 | 85/11.8k | 713/2.95k |
| One death: until clients are live | 131,729 | 1.5k | 84/449 | 8.5 | 3.75/44.1 | 226/995 | 598/2.8k |
| One death: afterwards | 119,677 | 1.81k | 101/4.13k | 8.98 | 3.99/51.2 | 1.29k/24.5k | 387/2.69k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 17% | 0% | 5% | 3% | 5% | 12% | 6% | 2% | 50% |
| Set-up: rooms | 14% | 1% | 6% | 1% | 4% | 15% | 7% | 0% | 51% |
| Set-up: sessions | 34% | 5% | 10% | 2% | 5% | 18% | 9% | 0% | 18% |
| Calm | 33% | 1% | 2% | 2% | 7% | 24% | 5% | 0% | 25% |
| One death: until clients are live | 30% | 1% | 1% | 2% | 8% | 25% | 5% | 1% | 28% |
| One death: afterwards | 33% | 2% | 1% | 2% | 6% | 24% | 6% | 0% | 24% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.31 | 1.69 | 3.16 | 0.06 | 0.35 | 2.06 | 0.13 | 0.12 | 1.31k | 8.1 | 27.1 |
| Set-up: rooms | 0.36 | 2.2 | 1.86 | 0.58 | 0.01 | 2.45 | 0 | 0 | 1.24k | 12.4 | 34.7 |
| Set-up: sessions | 21.6 | 9.41 | 1.29 | 1.91 | 17.3 | 0 | 0.82 | 0 | 6.5k | 52.4 | 104 |
| Calm | 0.65 | 4.14 | 0.55 | 0.6 | 42.4 | 5.72 | 1.2 | 0.15 | 3.71k | 15.6 | 36.1 |
| One death: until clients are live | 0.52 | 3.91 | 0.5 | 0.6 | 9.95 | 5.4 | 0 | 0 | 3.43k | 15.3 | 22.1 |
| One death: afterwards | 4.43 | 10.8 | 0.82 | 0.89 | 40.5 | 5.46 | 1.93 | 0.16 | 4.81k | 20.9 | 85.1 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 93, 68, 45, 99, 56, 50, 74, 83, 85, 94, 29, 108 | 0.1 stolen, 1.2 busy, 2.1 idle, 1.69k rooms, 7 ms paused | 0.1 stolen, 1.2 busy, 2.0 idle, 1.99k rooms, 8 ms paused |
| Set-up: rooms | 31, 47, 41, 113, 42, 104, 29, 59, 105, 17, 10, 95 | 0.7 stolen, 0.9 busy, 1.8 idle, 0 rooms, 9 ms paused | 0.2 stolen, 1.0 busy, 2.1 idle, 19.5k rooms, 12 ms paused |
| Set-up: sessions | 56, 105, 31, 93, 54, 76, 75, 55, 59, 94, 32, 95 | 0.4 stolen, 2.6 busy, 0.2 idle, 19.9k rooms, 69 ms paused | 0.3 stolen, 2.2 busy, 0.7 idle, 19.6k rooms, 52 ms paused |
| One death: rooms run | 108, 109, 110, 111, 112, 113, 114, 115, 116, 117, 118, 119 | 0.1 stolen, 1.6 busy, 1.1 idle, 19.9k rooms, 14 ms paused | 0.1 stolen, 1.6 busy, 1.1 idle, 20.1k rooms, 15 ms paused |
| One death: clients live | 10, 20, 31, 43, 55, 56, 59, 75, 76, 94, 95, 108 | 0.5 stolen, 1.8 busy, 0.5 idle, 19.8k rooms, 35 ms paused | 0.1 stolen, 1.7 busy, 1.1 idle, 20.1k rooms, 15 ms paused |
| Calm: the typical post | 65, 46, 44, 47, 55, 76, 10, 59, 1, 94, 75, 95 | 0.6 stolen, 2.0 busy, 0.5 idle, 10.8k rooms, 32 ms paused | 0.1 stolen, 1.8 busy, 1.0 idle, 20.1k rooms, 16 ms paused |

**All 2,000,040 rooms were read back, and no post was gone, repeated or skipped. The audit failed widely.**

| Counted | Trace |
| --- | --- |
| 360,000 `NAME_LOST`, most of 677,000 `NO_CONNECTION`, 256,000 dismissals, and lost peers from the warm-up on | Nodes 94 and 95 lost 1.5 to 2.5 of their four cores. Their network's thread got 0.15, and frames waited 0.6 to 1.6 s for it |
| 293,000 signals after over 5 s | Of the first 200,000, nearly all came 5 to 6.1 s after the cut, on four nodes of the minority |
| 46,475 missed deliveries, all late; 39,000 subscriptions not live at the end; 1.3 million slow sign-ins; wrong presence; writes that took up to 42 s after the heal | **Some nodes of the majority never recovered from the heal,** above all 4, 97, 76, 72 and 94. Their cores were full, with only 0.4 stolen. The JVM got about two, of which the workers had 0.4 and the network's thread 0.2, and both were 0.3 s behind for a minute. [The causes](120-machines-again.md) were found later |

Three leads for that:

- **A node here has little to spare in calm.** It keeps 119 streams, and a quarter of its cores go to the tunnel. A post costs 1,630 µs, against 257 among thirty, since few posts share each packet.
- **Shared state's thread is 42 ms behind in calm,** and takes a sixth of a late node's JVM after the heal, much of it for reads and writes that ask again. Anti-entropy sent 38 GB, for 1 GB of writes.
- **Yielding may be too eager on four cores.** 27 nodes yielded, and only 7 yields ended. In calm the median node had 20,100 rooms in place of 16,700.

## What stands in the way

| | Target | Run 15, at 0.1.0 | Run 17 | Run 18 | 120 machines |
| --- | --- | --- | --- | --- | --- |
| Cores that the hosts took in calm | | 15% | 8% | 8% | 5% |
| A typical post, ms | 40 | 57 | 41.5 | 42.2 | 87 |
| Its p99; the echo's | 25 above the echo's | 1,220; 47 | 696; 34 | 241; 24 | 557; 47 |
| One death, s: the last machine's clients | 5 | 10 | never | 11 | 5 |
| The zone, s: half of the machines; the last displaced client | 30 | 31; 69 | 35; 62 | 29; 45 | |
| The audit | Passes | Fails | Fails | Fails | Fails |

The typical post fell from 57 ms with the hosts, and not with the code.

1. **The tail is ten times the echo's.** A thread that a host stops holds up each post that passes it, and a post passes many, on five machines. Giving rooms away hardly unloads a node, since its clients and seats stay ([the measurement](a-slow-nodes-work.md)).
2. **After a zone the survivors' cores are full for 30 s.** They compute for 56% of the time and idle for 15%, in a flat profile, and work waits 70 ms for a worker. So there is no room to which a starved survivor could send clients.
3. **The zone's rooms take 12 s to run,** and the audit allows 10. That alone would have failed both runs.
4. **The set-up's memberships take 80 s with half of the cores idle.** Each node has a window of 4,096 joins, and the slowest clerks and homes come to hold it. That was not changed.
