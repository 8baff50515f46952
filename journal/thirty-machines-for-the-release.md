# Thirty machines for the release

**No stored post was lost, and the survivors of a zone now carry most of the load, but no run passed its audit.** In one run a starved node left its clients with neither posts nor signals. [The last section](#what-stands-in-the-way) has the figures.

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

## Run 14: a survivor with half its cores

At `370e9d89`, the release's code. Of 44 machines the 14 worst in training were left out. The hosts took 16% of all cores in calm, and three to five from several machines in turn. Survivor 11 lost 3 to 4 cores for the whole time after the zone.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 2.1 | 73.4 | 73.7 | 74.2 |
| Set-up: rooms | 0.1 | 4.7 | 5.7 | 5.9 |
| Set-up: sessions | 0.4 | 30.1 | 34.3 | 37.0 |
| One death: noticed | 3.0 | 3.1 | 3.2 | 3.3 |
| One death: rooms run | 3.0 | 5.0 | 6.0 | 6.0 |
| One death: clients live | 3.0 | 8.0 | 11.0 | 14.0 |
| One death: repair | 60.8 | 85.0 | not in time | not in time |
| 10 deaths: noticed | 3.0 | 3.2 | 3.7 | 5.2 |
| 10 deaths: rooms run | 3.1 | 8.0 | 11.0 | 18.0 |
| 10 deaths: clients live | 3.6 | 28.0 | 44.0 | not in time |
| 10 deaths: repair | 77.3 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 359,825 | 275 | 72.2/4.01k | 12.2 | 5.6/82.7 | 46.9/1.52k | 471/2.93k |
| One death: until clients are live | 346,649 | 345 | 125/6.16k | 11.5 | 5.25/73.4 | 692/5.96k | 1.06k/3.34k |
| One death: afterwards | 378,705 | 277 | 60.7/4.33k | 9.18 | 4.09/59.8 | 38.1/1.64k | 350/2.65k |
| 10 deaths: until clients are live | 266,993 | 382 | 283/9.63k | 7.31 | 3.15/41.2 | 885/8.39k | 1.82k/3.18k |
| 10 deaths: afterwards | 333,432 | 308 | 169/3.7k | 7.72 | 3.36/40.5 | 106/11.3k | 1.52k/3.05k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 18% | 1% | 4% | 1% | 3% | 7% | 10% | 5% | 51% |
| Set-up: rooms | 25% | 1% | 4% | 1% | 3% | 9% | 7% | 2% | 48% |
| Set-up: sessions | 28% | 6% | 3% | 4% | 2% | 7% | 6% | 2% | 41% |
| Calm | 34% | 2% | 1% | 2% | 3% | 7% | 16% | 3% | 31% |
| One death: until clients are live | 40% | 4% | 3% | 3% | 3% | 7% | 13% | 2% | 25% |
| One death: afterwards | 36% | 2% | 1% | 4% | 3% | 8% | 10% | 3% | 32% |
| 10 deaths: until clients are live | 50% | 9% | 1% | 5% | 3% | 7% | 4% | 1% | 19% |
| 10 deaths: afterwards | 46% | 11% | 1% | 8% | 4% | 7% | 4% | 1% | 19% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.28 | 0.9 | 3.14 | 0.06 | 0.7 | 4.17 | 0.19 | 0.39 | 485 | 11.4 | 26.2 |
| Set-up: rooms | 0.25 | 0.8 | 0.61 | 0.5 | 0.01 | 4.2 | 0 | 0.2 | 701 | 21.3 | 29.6 |
| Set-up: sessions | 0.25 | 1.21 | 0.6 | 0.76 | 1.14 | 0 | 2.26 | 0 | 3.82k | 59.3 | 847 |
| Calm | 0.59 | 1.39 | 0.69 | 0.51 | 0.83 | 6.24 | 0.87 | 0.55 | 3.63k | 19.6 | 38.8 |
| One death: until clients are live | 4.17 | 2.81 | 1.17 | 2.01 | 1.67 | 8.27 | 3.91 | 0.27 | 7.94k | 31.2 | 60.2 |
| One death: afterwards | 1.13 | 1.55 | 0.7 | 0.78 | 0.78 | 5.48 | 1.56 | 0.36 | 4.61k | 19.8 | 43.1 |
| 10 deaths: until clients are live | 37.2 | 2.9 | 2.34 | 2.38 | 2.1 | 12.1 | 22.5 | 0.32 | 10.4k | 53.6 | 109 |
| 10 deaths: afterwards | 6.42 | 2.52 | 1.6 | 1.15 | 2.66 | 12.3 | 8.17 | 0.17 | 10.6k | 45.3 | 84.6 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 11, 18, 0 | 0.5 stolen, 2.2 busy, 4.2 idle, 1.43k rooms, 13 ms paused | 0.4 stolen, 2.1 busy, 4.2 idle, 1.65k rooms, 11 ms paused |
| Set-up: rooms | 17, 5, 11 | 0.5 stolen, 3.0 busy, 3.3 idle, 60.5k rooms, 25 ms paused | 0.3 stolen, 2.7 busy, 3.8 idle, 66.7k rooms, 21 ms paused |
| Set-up: sessions | 0, 17, 1 | 2.4 stolen, 3.2 busy, 1.6 idle, 66.7k rooms, 54 ms paused | 0.2 stolen, 3.6 busy, 3.3 idle, 66.7k rooms, 59 ms paused |
| One death: rooms run | 5, 15, 18 | 1.7 stolen, 4.5 busy, 0.8 idle, 69.6k rooms, 56 ms paused | 0.5 stolen, 4.3 busy, 1.6 idle, 69.8k rooms, 38 ms paused |
| One death: clients live | 12, 18, 3 | 3.5 stolen, 3.6 busy, 0.6 idle, 69.7k rooms, 82 ms paused | 0.6 stolen, 4.1 busy, 1.8 idle, 69.9k rooms, 31 ms paused |
| One death: repair | 26, 27, 28 | 0.9 stolen, 4.0 busy, 1.7 idle, 70.7k rooms, 26 ms paused | 0.5 stolen, 3.6 busy, 2.5 idle, 70.5k rooms, 21 ms paused |
| 10 deaths: rooms run | 26, 7 | 0.4 stolen, 5.6 busy, 1.0 idle, 96.7k rooms, 78 ms paused | 0.1 stolen, 5.6 busy, 1.3 idle, 109k rooms, 66 ms paused |
| 10 deaths: clients live | 7, 11 | 2.0 stolen, 4.9 busy, 0.6 idle, 83.4k rooms, 96 ms paused | 0.1 stolen, 5.4 busy, 1.6 idle, 109k rooms, 54 ms paused |
| Calm: the typical post | 3, 12, 29 | 3.9 stolen, 3.1 busy, 0.7 idle, 65.3k rooms, 73 ms paused | 0.8 stolen, 3.3 busy, 2.3 idle, 67.1k rooms, 20 ms paused |

**This is the worst run of the page, and it broke the main promise on one node.** The audit counted **311,839 deliveries as neither delivered nor signalled, all on node 11.** That node had about 3.5 usable cores for 1.6 million processes. From second 220 to 250 its workers got half a core, and its mailboxes grew to 600 MB. Its streams stayed up, so no peer took it for dead. It began to rest at second 188, but a dismissal needs a worker too. In the one example a client was told `Live` 19 s after a post that it lacked, and had neither that post nor a signal when the run ended 50 s later. We suspect that favouring the network's thread made this silence longer, since a node like it lost its streams in run 12. That was not tested.

**No post was gone.** All 2,000,010 rooms were read back from the 19 survivors, with 83 million posts. All 8.5 million missed deliveries were late, and none was skipped. Of those, 8.1 million were to clients that had begun on node 11, and the rest to clients of killed nodes. The benchmark moves no client off a node that rests unplanned, so 1.4 million subscriptions there were not live at the end.

Also counted were 2.0 million signals after over 5 s, of which 1.4 million on node 11 and 629,000 on node 25. Node 25 was full at the end with little stolen time, and that is not traced. There were 141,000 slow sign-ins, 174 unexplained `NO_CONNECTION`, and wrong watchers of presence. Calm carried only 90% of the load.

## Run 15: the same code on other machines

The nine machines of run 14 with the most stolen time were replaced by the best nine of 16 new ones. The hosts still took 15% in calm, and up to 4.3 cores from one machine.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 2.1 | 115.2 | 115.4 | 115.5 |
| Set-up: rooms | 0.1 | 4.7 | 5.8 | 8.1 |
| Set-up: sessions | 0.4 | 31.5 | 37.2 | 44.0 |
| One death: noticed | 3.0 | 3.1 | 3.1 | 3.2 |
| One death: rooms run | 3.0 | 4.0 | 4.0 | 5.0 |
| One death: clients live | 3.0 | 5.0 | 7.0 | 10.0 |
| One death: repair | 60.7 | 83.0 | not in time | not in time |
| 10 deaths: noticed | 3.0 | 3.4 | 3.7 | 3.9 |
| 10 deaths: rooms run | 3.1 | 8.0 | 12.0 | 12.0 |
| 10 deaths: clients live | 3.6 | 31.0 | 58.0 | 65.0 |
| 10 deaths: repair | 76.2 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 394,012 | 245 | 56.8/1.22k | 11.2 | 5.12/47.4 | 36.4/569 | 281/2.33k |
| One death: until clients are live | 378,138 | 318 | 106/3.21k | 11.5 | 5.27/38.1 | 594/2.29k | 487/2.67k |
| One death: afterwards | 390,158 | 261 | 57.9/1.16k | 10.2 | 4.61/37.4 | 38.7/1.55k | 261/2.08k |
| 10 deaths: until clients are live | 258,200 | 386 | 403/8.72k | 10.7 | 4.85/45.7 | 975/7.08k | 1.81k/3.42k |
| 10 deaths: afterwards | 347,492 | 302 | 266/5.31k | 10 | 4.5/38.7 | 173/4.33k | 1.83k/3.38k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 17% | 1% | 3% | 2% | 3% | 9% | 15% | 5% | 47% |
| Set-up: rooms | 19% | 1% | 4% | 3% | 3% | 8% | 13% | 2% | 48% |
| Set-up: sessions | 25% | 5% | 2% | 2% | 2% | 8% | 10% | 3% | 42% |
| Calm | 33% | 2% | 1% | 2% | 3% | 9% | 15% | 3% | 32% |
| One death: until clients are live | 42% | 3% | 2% | 2% | 4% | 8% | 12% | 2% | 25% |
| One death: afterwards | 35% | 2% | 1% | 3% | 3% | 10% | 12% | 3% | 31% |
| 10 deaths: until clients are live | 49% | 9% | 1% | 4% | 3% | 8% | 7% | 1% | 17% |
| 10 deaths: afterwards | 45% | 13% | 0% | 8% | 4% | 8% | 5% | 1% | 15% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.29 | 0.96 | 2.08 | 0.07 | 0.71 | 4.71 | 0.23 | 0.63 | 569 | 11 | 39.3 |
| Set-up: rooms | 0.24 | 0.78 | 0.89 | 0.44 | 0.01 | 3.83 | 0 | 0.17 | 549 | 21.2 | 32.4 |
| Set-up: sessions | 0.22 | 0.94 | 0.37 | 0.49 | 0.99 | 0 | 0.44 | 0 | 2.23k | 55.8 | 843 |
| Calm | 0.5 | 1.34 | 0.64 | 0.5 | 0.71 | 5.88 | 1.21 | 0.63 | 3.11k | 17.9 | 41.9 |
| One death: until clients are live | 2.75 | 2.36 | 1.3 | 1.58 | 1.51 | 7.29 | 3.86 | 0.29 | 7.13k | 30.6 | 57.1 |
| One death: afterwards | 1.22 | 1.52 | 0.72 | 0.83 | 0.75 | 5.67 | 1.68 | 0.57 | 3.86k | 19.1 | 46.1 |
| 10 deaths: until clients are live | 46.5 | 4.01 | 2.37 | 2.43 | 2.84 | 14.7 | 18.7 | 0.49 | 11.4k | 51.5 | 111 |
| 10 deaths: afterwards | 12.8 | 3.28 | 1.82 | 1.27 | 3.7 | 12.5 | 15.2 | 0.3 | 13.4k | 47.9 | 77 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 24, 29, 17 | 0.3 stolen, 1.9 busy, 4.7 idle, 10.5k rooms, 9 ms paused | 1.0 stolen, 1.9 busy, 3.8 idle, 9.66k rooms, 11 ms paused |
| Set-up: rooms | 9, 15, 22 | 3.5 stolen, 2.5 busy, 1.3 idle, 54.6k rooms, 37 ms paused | 0.6 stolen, 2.4 busy, 4.1 idle, 66.7k rooms, 21 ms paused |
| Set-up: sessions | 5, 22, 15 | 2.7 stolen, 3.3 busy, 1.4 idle, 66.7k rooms, 57 ms paused | 0.5 stolen, 3.0 busy, 3.7 idle, 66.7k rooms, 56 ms paused |
| One death: rooms run | 28, 29, 15 | 0.4 stolen, 4.5 busy, 1.7 idle, 69.6k rooms, 26 ms paused | 0.4 stolen, 4.3 busy, 1.8 idle, 69.6k rooms, 32 ms paused |
| One death: clients live | 27, 10, 15 | 2.6 stolen, 4.0 busy, 0.7 idle, 65.7k rooms, 63 ms paused | 0.6 stolen, 4.2 busy, 1.8 idle, 69.6k rooms, 31 ms paused |
| One death: repair | 19, 24, 25 | 0.8 stolen, 3.4 busy, 2.4 idle, 70k rooms, 20 ms paused | 0.8 stolen, 3.6 busy, 2.4 idle, 70k rooms, 20 ms paused |
| 10 deaths: rooms run | 8, 14 | 1.7 stolen, 4.9 busy, 0.7 idle, 106k rooms, 82 ms paused | 0.2 stolen, 5.7 busy, 1.2 idle, 106k rooms, 65 ms paused |
| 10 deaths: clients live | 8, 5 | 1.2 stolen, 5.5 busy, 0.6 idle, 106k rooms, 81 ms paused | 0.4 stolen, 5.2 busy, 1.4 idle, 106k rooms, 51 ms paused |
| Calm: the typical post | 27, 25, 15 | 3.1 stolen, 3.4 busy, 0.9 idle, 63.2k rooms, 57 ms paused | 1.0 stolen, 3.3 busy, 2.5 idle, 67.1k rooms, 18 ms paused |

**Nothing was missed, lost, repeated or unaudited in 1.8 billion deliveries,** and no node lost a live peer. The run was not read back. By the audit the last displaced client was live 9.8 s after the death and 69 s after the zone, and the last of all 91 s after the zone. Both faults were signalled within 4.8 s, so run 13's burst of late signals is gone. The survivors accepted 290,000 posts a second for a minute, and 349,000 from then on. Over the run 10.3 million posts failed.

**The audit failed** on 35,944 sign-ins of over 5 s, nine tenths of them on nodes 2, 5 and 8; on 342 signals after over 5 s, all on nodes 5 and 26; and on 41 `NO_CONNECTION` that no event explains. Nodes 2, 8 and 26 lost up to two or three cores after the zone. The cases were not followed one by one.

## Run 16: the power is cut again

On run 15's code and machines, at second 32 as in run 11. **Nothing was lost** of 24.2 million accepted posts and 14.7 million confirmed memberships.

**The rooms ran after 93 to 100 s, which is worse than run 11's 88.** Most machines had compared their shards after about 40 s, and then idled until about 72 s. Two that lost 3.5 and 4.2 cores were still comparing, so the others probably waited for those.

## What stands in the way

| | Target | Run 10 | Run 13 | Run 14 | Run 15 |
| --- | --- | --- | --- | --- | --- |
| Cores that the hosts took in calm | | 13% | 11% | 16% | 15% |
| Posts a second in calm | 400,000 | 395,000 | 399,000 | 360,000 | 394,000 |
| A post's p99, ms; the echo's | 25 above the echo's | 1,500; 69 | 295; 33 | 4,010; 83 | 1,220; 47 |
| CPU for a post, µs | 17 is the limit | 263 | 234 | 275 | 245 |
| One death, s | 5 | 12 | 6 | 14 | 10 |
| The zone, s: half of the machines; the last displaced client | 30 | 29, not for long; 92 | 31; 49 | 28; never | 31; 69 |
| The audit | Passes | Fails | Fails | Fails | Fails |

The hosts differed, so these runs cannot show that the release's code is better or worse than run 13's. `full-scale.json` was not run on 120 machines, since this one has not passed.

1. **Every figure is that of the two or three most starved machines.** A thirtieth of all posts begin on each machine, and a thirtieth end there, so one slow machine sets the p99. A node needs about 3.3 cores in calm and 5.5 after the zone, and in each run some had fewer. It can hand over its rooms, but its clients only all at once, and its seats not at all. It would have to shed a share of its clients, early, to nodes with room.
2. **A node whose workers are seconds behind stays silent.** Signals to its own clients need those workers. It should close its clients' connections from outside them, or end itself.
3. **A post costs 14 times its limit,** in a flat profile. At 240 µs, 19 machines need five of their six usable cores for the posts alone. The collector takes another 0.8 after the zone.
4. **A dead node's seats take 83 s on half of the machines,** against 75. Its heirs wait 45 s, and then fetch a third of what a model of them does. The cause is not known.
5. **The typical post takes 44 to 57 ms,** against 9 to 11 for two echoes and a sync. It waits for the streams' beat on four hops, and for the slowest of three seats.
