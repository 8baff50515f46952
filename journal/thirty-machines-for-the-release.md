# Thirty machines for the release

The method and the limits are those of [the first seven runs](where-the-time-goes.md#method).

## The questions, written before any machine was borrowed

1. Does a power cut of all thirty lose anything from the volumes, and what do the rooms wait for after it? They took 85 s with most cores idle, and one machine can drop no unsynced writes and has no 29 peers.
2. As the changes land: does the audit of `thirty.json` pass, where does a post's time go, and do 19 survivors carry the load? Which of the audit's findings are the product's, and which the audit's own?

## Run 11: the power is cut

At `280d7acd`, on 30 of 34 machines: the four with the most stolen time in training were left out. `machines/thirty-power-cut.json` lost its power at second 32, which dropped all unsynced writes. The marks in `/dev/shm` were deleted, as a real cut would have done.

**Nothing was lost.** All 24.6 million accepted posts and 14.7 million confirmed memberships were read back. **The rooms ran 88 s after the restart, where the target is 60.** One machine was profiled:

| Seconds | What it did | Idle cores |
| --- | --- | --- |
| 0 to 14 | Replayed shared state on one thread, and met the others | 6 |
| 8 to 48 | Compared all its shards with the other seats, on 1.1 to 2 cores of the store's helpers | 2 to 5 |
| 48 to 60 | Nothing, and it was still not ready | 7 |
| 60 to 68 | The benchmark built its world, and waited for the others | 6 |
| 68 to 86 | Started its 66,667 rooms | 3 |

**In calm, six slow machines set everybody's times.** Before the cut, a post's 1st, 50th, 90th and 99th percentiles were 23, 62, 183 and 485 ms on the best machine, and about the same on most. An echo took 4 ms, and 28 at p99. On six machines the log's thread waited 8 to 28 ms, against 0.1 to 4 on nearly all others, so half of all commits had a slow seat among their three. Every node spent its whole budget of hedges all the time.

## Run 12: one starved survivor undoes the recovery

At `41644dbf`, where a topic reads its retry keys once, and the logs' holder has a thread of its own. Of 42 machines, the twelve that trained slowest or with the most stolen time were left out. The hosts took 11% of all cores in calm, and up to 3.8 from one machine.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 2.1 | 56.4 | 56.6 | 56.6 |
| Set-up: rooms | 0.1 | 4.2 | 5.5 | 6.7 |
| Set-up: sessions | 0.4 | 28.4 | 33.2 | 36.4 |
| One death: noticed | 3.0 | 3.0 | 3.1 | 3.4 |
| One death: rooms run | 3.0 | 4.0 | 5.0 | 7.0 |
| One death: clients live | 3.0 | 7.0 | 8.0 | 17.0 |
| One death: repair | 60.7 | 82.0 | not in time | not in time |
| 10 deaths: noticed | 3.0 | 3.3 | 3.7 | 4.0 |
| 10 deaths: rooms run | 3.1 | 9.0 | 14.0 | 22.0 |
| 10 deaths: clients live | 3.6 | not in time | not in time | not in time |
| 10 deaths: repair | 76.5 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 394,731 | 254 | 54/1.47k | 9.26 | 4.13/52 | 32.8/705 | 332/2.74k |
| One death: until clients are live | 372,322 | 322 | 105/3.21k | 9.67 | 4.33/66.4 | 627/2.38k | 1.07k/2.97k |
| One death: afterwards | 392,777 | 271 | 49.9/1.29k | 8.25 | 3.62/36 | 31.6/2.46k | 285/2.52k |
| 10 deaths: until clients are live | 243,061 | 449 | 709/13.4k | 10.2 | 4.57/33.6 | 1.28k/28.2k | 2.31k/3.28k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 22% | 1% | 5% | 2% | 3% | 7% | 8% | 5% | 48% |
| Set-up: rooms | 24% | 1% | 3% | 2% | 3% | 6% | 5% | 2% | 54% |
| Set-up: sessions | 29% | 6% | 3% | 4% | 2% | 7% | 5% | 3% | 42% |
| Calm | 34% | 2% | 1% | 3% | 3% | 7% | 11% | 4% | 34% |
| One death: until clients are live | 41% | 3% | 2% | 3% | 4% | 7% | 10% | 3% | 26% |
| One death: afterwards | 37% | 2% | 1% | 4% | 3% | 9% | 8% | 4% | 32% |
| 10 deaths: until clients are live | 50% | 13% | 1% | 6% | 3% | 8% | 5% | 1% | 13% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.36 | 0.96 | 0.27 | 0.06 | 0.86 | 3.2 | 0.14 | 0.59 | 873 | 13.2 | 31.9 |
| Set-up: rooms | 0.17 | 0.7 | 0.56 | 0.53 | 0.01 | 2.33 | 0 | 0 | 565 | 17.3 | 28.7 |
| Set-up: sessions | 0.21 | 1.11 | 0.38 | 0.53 | 1.01 | 0 | 0.33 | 0 | 2.23k | 56.5 | 786 |
| Calm | 0.51 | 1.36 | 0.67 | 0.48 | 0.81 | 3.94 | 0.51 | 0.62 | 3.29k | 16.7 | 39 |
| One death: until clients are live | 2.04 | 2.59 | 1.29 | 1.64 | 1.41 | 5.38 | 2.38 | 0.38 | 5.35k | 30.8 | 54 |
| One death: afterwards | 1.37 | 1.92 | 0.85 | 0.78 | 0.83 | 4.48 | 1.56 | 0.51 | 4.65k | 19.2 | 54.4 |
| 10 deaths: until clients are live | 50.8 | 12 | 7.78 | 4.07 | 8.06 | 27.6 | 57 | 0.63 | 14k | 67.1 | 140 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 3, 14, 16 | 0.4 stolen, 2.2 busy, 4.2 idle, 4.01k rooms, 11 ms paused | 0.5 stolen, 2.5 busy, 3.8 idle, 4.06k rooms, 13 ms paused |
| Set-up: rooms | 17, 27, 4 | 0.4 stolen, 3.3 busy, 3.1 idle, 63.1k rooms, 21 ms paused | 0.1 stolen, 2.5 busy, 4.4 idle, 66.7k rooms, 17 ms paused |
| Set-up: sessions | 6, 8, 4 | 0.5 stolen, 4.0 busy, 2.3 idle, 66.7k rooms, 45 ms paused | 0.3 stolen, 3.4 busy, 3.2 idle, 66.7k rooms, 57 ms paused |
| One death: rooms run | 6, 20, 28 | 2.1 stolen, 4.3 busy, 0.8 idle, 69k rooms, 43 ms paused | 0.3 stolen, 4.3 busy, 2.1 idle, 69.4k rooms, 33 ms paused |
| One death: clients live | 20, 10, 28 | 2.0 stolen, 4.2 busy, 0.8 idle, 69.4k rooms, 58 ms paused | 0.5 stolen, 4.1 busy, 2.3 idle, 69.4k rooms, 31 ms paused |
| One death: repair | 22, 25, 26 | 0.5 stolen, 3.4 busy, 2.4 idle, 70.1k rooms, 18 ms paused | 0.5 stolen, 3.7 busy, 2.3 idle, 70.1k rooms, 20 ms paused |
| 10 deaths: rooms run | 22, 28 | 1.9 stolen, 5.0 busy, 0.6 idle, 87.2k rooms, 91 ms paused | 0.2 stolen, 5.7 busy, 1.2 idle, 107k rooms, 69 ms paused |
| Calm: the typical post | 10, 26, 2 | 2.9 stolen, 3.3 busy, 1.0 idle, 67.1k rooms, 40 ms paused | 0.6 stolen, 3.3 busy, 2.6 idle, 67.1k rooms, 17 ms paused |

**Eighteen of the 19 survivors were back 28 s after the zone, and then the last one undid it.** Node 28 lost about two cores to its host, and had some 30 threads ready to run. Its network's thread got a fair share, 0.22 cores, so frames waited up to 280 ms on average. Its peers ended their streams at second 178 and every 7 to 30 s from then on, and each time all its sessions were suspended again. Node 11 went the same way at second 235. The collector took 0.8 cores of every survivor, and 1.7 of node 28.

We first blamed node 28's hand-over of its rooms, which began in the same second. It had moved only about 60 of them.

**The audit failed,** on 100 lost peers that no event explains, and on what follows from those: 434,000 deliveries missed by clients that were not live at the end, 477,000 signals after over 5 s, and wrong watchers of presence. It counted 6 deliveries as lost. The one example is a client of node 11 that got neither a post nor a signal for 27 s, was then dismissed, and was not back at the end. The run was not read back. The survivors carried 260,000 posts a second, against about 170,000 in run 10.

## Run 13: the survivors carry the load

At `c8bd6293`. A node now favours its network's thread when that is late, a full owner's refusals are made at the gateways, a seat syncs once for each beat, and clerks leave slow nodes. Of 42 machines the twelve worst in training were left out. The hosts took 11% of all cores in calm, as in run 12, and up to 4.2 from one machine.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 2.1 | 50.9 | 51.0 | 51.5 |
| Set-up: rooms | 0.1 | 4.5 | 6.6 | 7.9 |
| Set-up: sessions | 0.4 | 33.0 | 38.1 | 39.5 |
| One death: noticed | 3.0 | 3.0 | 3.1 | 3.1 |
| One death: rooms run | 3.0 | 4.0 | 4.0 | 4.0 |
| One death: clients live | 3.0 | 5.0 | 6.0 | 6.0 |
| One death: repair | 60.7 | 85.0 | not in time | not in time |
| 10 deaths: noticed | 3.0 | 3.3 | 3.6 | 4.1 |
| 10 deaths: rooms run | 3.1 | 8.0 | 10.0 | 10.0 |
| 10 deaths: clients live | 3.6 | 31.0 | 46.0 | 47.0 |
| 10 deaths: repair | 76.1 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 398,542 | 234 | 44.3/295 | 8.7 | 3.85/32.7 | 29.3/180 | 200/938 |
| One death: until clients are live | 391,053 | 314 | 81.4/3.15k | 9.63 | 4.32/27.5 | 477/1.14k | 346/2.56k |
| One death: afterwards | 392,024 | 259 | 57.3/975 | 9.84 | 4.42/38.9 | 37.4/446 | 264/1.82k |
| 10 deaths: until clients are live | 275,938 | 370 | 416/9.63k | 9.89 | 4.45/30.6 | 975/6.49k | 1.53k/3.1k |
| 10 deaths: afterwards | 370,152 | 296 | 514/4.33k | 8.18 | 3.59/22.4 | 367/1.93k | 1.84k/3.16k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 21% | 1% | 6% | 1% | 3% | 8% | 10% | 4% | 47% |
| Set-up: rooms | 18% | 1% | 3% | 1% | 2% | 7% | 11% | 2% | 54% |
| Set-up: sessions | 28% | 6% | 3% | 3% | 2% | 7% | 9% | 3% | 40% |
| Calm | 32% | 2% | 1% | 2% | 3% | 8% | 11% | 3% | 38% |
| One death: until clients are live | 44% | 2% | 2% | 2% | 4% | 9% | 9% | 2% | 26% |
| One death: afterwards | 35% | 2% | 1% | 3% | 3% | 9% | 12% | 3% | 31% |
| 10 deaths: until clients are live | 50% | 9% | 1% | 4% | 3% | 8% | 6% | 1% | 16% |
| 10 deaths: afterwards | 48% | 12% | 1% | 8% | 4% | 9% | 3% | 1% | 14% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.37 | 0.98 | 3.15 | 0.07 | 0.86 | 5.18 | 0.12 | 0.41 | 714 | 14.1 | 34.1 |
| Set-up: rooms | 0.24 | 0.63 | 1.78 | 0.42 | 0.01 | 3.29 | 0 | 0.14 | 434 | 16.8 | 31.3 |
| Set-up: sessions | 0.22 | 0.98 | 0.36 | 0.58 | 1.25 | 0 | 0.5 | 0 | 2.2k | 54.8 | 820 |
| Calm | 0.4 | 1.17 | 0.59 | 0.32 | 0.57 | 5.28 | 0.73 | 0.43 | 2.43k | 15.7 | 28.2 |
| One death: until clients are live | 1.7 | 2.39 | 1.08 | 1.38 | 1.48 | 7 | 4.67 | 0.33 | 6.42k | 31.7 | 52.3 |
| One death: afterwards | 1.14 | 1.7 | 0.7 | 0.81 | 0.78 | 6.95 | 1.64 | 0.64 | 4.59k | 18.7 | 46.5 |
| 10 deaths: until clients are live | 44.7 | 3.84 | 2.43 | 2.57 | 2.08 | 28.2 | 30.9 | 0.41 | 10.7k | 57.5 | 125 |
| 10 deaths: afterwards | 15.8 | 3.24 | 2.13 | 1.35 | 4.09 | 36.6 | 14.7 | 0.17 | 13.4k | 50.9 | 87.6 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 12, 2, 16 | 2.2 stolen, 2.7 busy, 2.2 idle, 348 rooms, 24 ms paused | 0.4 stolen, 2.5 busy, 3.8 idle, 1.91k rooms, 14 ms paused |
| Set-up: rooms | 12, 2, 16 | 3.5 stolen, 2.4 busy, 1.3 idle, 63.5k rooms, 33 ms paused | 0.5 stolen, 1.9 busy, 4.6 idle, 66.7k rooms, 17 ms paused |
| Set-up: sessions | 8, 16, 2 | 2.2 stolen, 3.4 busy, 1.7 idle, 66.7k rooms, 55 ms paused | 0.4 stolen, 3.3 busy, 3.3 idle, 66.7k rooms, 55 ms paused |
| One death: rooms run | 27, 28, 29 | 2.1 stolen, 4.0 busy, 1.2 idle, 69k rooms, 46 ms paused | 0.6 stolen, 4.4 busy, 1.9 idle, 69k rooms, 29 ms paused |
| One death: clients live | 16, 24, 27 | 2.0 stolen, 4.3 busy, 0.9 idle, 69k rooms, 49 ms paused | 0.5 stolen, 4.2 busy, 1.8 idle, 69k rooms, 32 ms paused |
| One death: repair | 23, 25, 27 | 1.0 stolen, 3.5 busy, 2.3 idle, 69k rooms, 22 ms paused | 0.8 stolen, 3.5 busy, 2.3 idle, 69k rooms, 20 ms paused |
| 10 deaths: rooms run | 20, 29 | 0.1 stolen, 5.9 busy, 1.2 idle, 104k rooms, 71 ms paused | 0.4 stolen, 5.7 busy, 1.1 idle, 105k rooms, 70 ms paused |
| 10 deaths: clients live | 23, 19 | 0.9 stolen, 5.6 busy, 0.7 idle, 105k rooms, 74 ms paused | 0.5 stolen, 5.4 busy, 1.3 idle, 105k rooms, 58 ms paused |
| Calm: the typical post | 6, 3, 18 | 1.5 stolen, 3.6 busy, 1.8 idle, 66.7k rooms, 26 ms paused | 0.6 stolen, 3.1 busy, 2.8 idle, 66.7k rooms, 16 ms paused |

**No stream between live nodes ended, and nothing was missed, lost or unaudited in 1.8 billion deliveries.** The survivors accepted 354,000 to 396,000 posts a second from 30 s after the zone. By the audit the last displaced client was live after 48.6 s, and the last of all after 89 s. Three nodes that lost 1 to 1.4 cores took 46 s, and most others about 30. The run was not read back.

The audit failed on three findings. A copy of it printed every case:

| Counted | Trace |
| --- | --- |
| 148,233 signals after over 5 s | All but a few dozen came in one burst, 5.2 to 5.7 s after the zone, on nodes 14, 5 and 13. Their streams had ended at 3.1 s. The relays' grace then ran out, and the signals waited behind the crowd's sign-ins |
| 495 sign-ins of over 5 s | 424 were on node 15 in its last 10 s, when it saved its clients and its host took four cores. 56 came between 11 and 78 s after the zone, most on the slowest nodes |
| 26 `NO_CONNECTION` that no event explains | They came 10 to 12 s after the zone, to clients that were still signing in. The eight that we looked at had come from node 15 |
