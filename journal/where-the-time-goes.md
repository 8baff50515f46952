# Where the time goes on thirty machines

[Later runs](thirty-machines-with-volumes.md) have a page of their own.

**[The last run](#run-7-the-last) carries the load in calm, misses every target of time, and fails its audit.** After a death and a zone, [accepted posts were lost](#every-counted-loss). The machines are short of CPU, and [the budget](#what-stands-in-the-way) says by how much. The seven runs took 461 core-hours. `full-scale.json` on 120 machines was not run, since this has not passed.

## The questions, written before any machine was borrowed

One machine holds only four nodes of `thirty.json`'s size, so each has three peers there instead of 29.

1. Does the set-up end? On thirty nodes of one core it drowns in leases (W1201).
2. Are all 400,000 durable posts a second accepted in calm, and how far is their p99 above a bare echo's? `b09d7e51` collapsed before any fault.
3. Where does the time of a death go, and can 19 survivors take a lost zone?
4. Is anything lost, repeated or gapped, and why (L763)?
5. Does the new journal keep all that was confirmed through a real loss of unsynced writes on all machines?

## Method

`workloads/thirty.json`, unchanged, ran on 30 virtual machines of 8 cores (EPYC at 2.4 GHz) and 32 GiB. **Their traffic passes through tunnels on their own cores, and their hosts take up to three cores from a few of them in every run.** Each run was made once. Every node was sampled and profiled, and [`table.py`](../benchmarks/README.md#running-the-faults-too) made the tables.

**The limit** is the work that a bare model needs, spread evenly over all cores. A durable write costs 17 µs: 35 cold cache lines (up to 6), 1.5 kB through the cipher and TCP (2), and its share of packets among 30 nodes (5.5) and of syncs (3). A model with flat tables, encrypted sockets and a synced journal measured 15 to 17, on a faster machine. Starting a process costs 3 µs.

| Phase | How its limit is counted |
| --- | --- |
| Set-up | Two writes for a membership, one for a room, and a million processes on each node |
| A post | Two typical echoes, one to its room and one to the room's replicas, and a sync of 1 ms |
| A death | The 3 s of silence, after which streams end and the workload's clients return. Then two writes for each lost room, one read for each lost user at a write's price, and the lost processes |
| Repair | The 60 s that it waits on purpose, and the lost disks at 100 MB a second for each survivor |

A machine's *rooms run* when it has 99% of those that it gains. Its *clients are live* when at most a thousandth of its processes wait, for three seconds. "Not in time" means not before the next fault or the end of the samples. The kernel counts the cores' time, and the profile divides the JVM's part. *Outside the JVM* is mostly the tunnel, so it is sending too. A post counts once it is back at its author, which understates what was stored while clients are not live.

## Run 1: the set-up never ends

At `43af3f7a`. Of 34 machines, the four with the most stolen time were left out. **The preload stood still after 20 s, with 5 of 8 cores idle,** and was stopped after two minutes. It was no storm of leases. A clerk wrote 32 rooms' lists at once, each in 35 to 60 ms. It admitted 2,400 users, which is 10 s of such writes, and a try is given up after 5 s. So 14 clerks came to hold the windows of all nodes, and did only repeats.

## Run 2: the old store

Run 1's code with revisions sent only to their holders, and 256 lists at once. The four machines with the most stolen time in run 1 were left out. The samples end at second 225.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 2.1 | 128.8 | 129.4 | 129.4 |
| Set-up: rooms | 0.1 | 10.7 | 11.6 | 12.5 |
| Set-up: sessions | 0.4 | 36.1 | 41.0 | 41.9 |
| One death: noticed | 3.0 | 3.1 | 3.4 | 3.5 |
| One death: rooms run | 3.0 | 4.0 | 5.0 | 5.0 |
| One death: clients live | 3.0 | 29.0 | 38.0 | not in time |
| One death: repair | 60.5 | not in time | not in time | not in time |
| 10 deaths: noticed | 3.0 | 4.1 | 4.6 | 4.7 |
| 10 deaths: rooms run | 3.1 | 8.0 | 13.0 | 16.0 |
| 10 deaths: clients live | 3.6 | not in time | not in time | not in time |
| 10 deaths: repair | 71.8 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 383,625 | 360 | 315/1.7k | 8.55 | 3.78/32.4 | 218/1.01k | 2k/2.97k |
| One death: until clients are live | 337,284 | 440 | 444/7.57k | 8.3 | 3.65/53.1 | 2.85k/27.9k | 2.21k/2.98k |
| One death: afterwards | 310,048 | 440 | 274/1.81k | 8.22 | 3.61/37.4 | 198/47.2k | 2k/2.97k |
| 10 deaths: until clients are live | 91,943 | 1.13k | 502/8.52k | 7.51 | 3.25/26.5 | 20.2k/45.9k | 2.42k/2.98k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 18% | 0% | 2% | 3% | 4% | 13% | 7% | 7% | 46% |
| Set-up: rooms | 22% | 2% | 5% | 5% | 3% | 14% | 5% | 6% | 38% |
| Set-up: sessions | 34% | 2% | 2% | 3% | 3% | 11% | 4% | 2% | 38% |
| Calm | 40% | 2% | 1% | 11% | 4% | 11% | 5% | 3% | 23% |
| One death: until clients are live | 45% | 3% | 1% | 12% | 3% | 10% | 3% | 2% | 20% |
| One death: afterwards | 40% | 2% | 0% | 13% | 3% | 12% | 4% | 2% | 22% |
| 10 deaths: until clients are live | 50% | 5% | 1% | 11% | 3% | 11% | 2% | 1% | 17% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.33 | 0.72 | 0.14 | 0.04 | 0.18 | 2.3 | 0 | 4.03 | 821 | 2.18 | 140 |
| Set-up: rooms | 0.34 | 0.69 | 0.55 | 0.4 | 0.17 | 9.58 | 0 | 3.42 | 1.39k | 6.64 | 69.3 |
| Set-up: sessions | 0.17 | 1.16 | 0.79 | 0.68 | 2.04 | 10.1 | 0.1 | 1.11 | 4.26k | 39.5 | 920 |
| Calm | 0.65 | 9.93 | 3.73 | 0.66 | 0.91 | 69.6 | 10.1 | 3.48 | 6.63k | 6.32 | 115 |
| One death: until clients are live | 1.02 | 17.1 | 6.85 | 1.21 | 2.04 | 145 | 230 | 3.68 | 8.2k | 6.42 | 138 |
| One death: afterwards | 0.68 | 7.77 | 3.34 | 0.48 | 1 | 68.8 | 45.9 | 4 | 6.59k | 4.95 | 101 |
| 10 deaths: until clients are live | 2.33 | 8.58 | 5.84 | 1.55 | 3.34 | 162 | 698 | 3.11 | 10.2k | 16.8 | 238 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 13, 6, 22 | 0.3 stolen, 2.3 busy, 3.9 idle, 3.65k rooms, 2 ms paused | 0.3 stolen, 2.2 busy, 3.8 idle, 3.59k rooms, 2 ms paused |
| Set-up: rooms | 3, 10, 4 | 1.2 stolen, 3.0 busy, 2.2 idle, 66.5k rooms, 14 ms paused | 0.2 stolen, 2.9 busy, 3.0 idle, 66.7k rooms, 7 ms paused |
| Set-up: sessions | 6, 1, 9 | 1.4 stolen, 3.6 busy, 2.2 idle, 66.7k rooms, 22 ms paused | 0.1 stolen, 3.5 busy, 3.1 idle, 66.7k rooms, 39 ms paused |
| One death: rooms run | 25, 27, 29 | 0.2 stolen, 5.2 busy, 1.3 idle, 68.9k rooms, 0 ms paused | 0.1 stolen, 5.0 busy, 1.6 idle, 68.9k rooms, 0 ms paused |
| One death: clients live | 18, 3, 9 | 1.6 stolen, 5.2 busy, 0.7 idle, 56.6k rooms, 20 ms paused | 0.1 stolen, 5.2 busy, 1.6 idle, 70.2k rooms, 6 ms paused |
| 10 deaths: rooms run | 1, 4 | 2.0 stolen, 4.6 busy, 0.7 idle, 98.6k rooms, 24 ms paused | 0.1 stolen, 5.4 busy, 1.2 idle, 105k rooms, 13 ms paused |
| Calm: the typical post | 27, 3, 9 | 1.4 stolen, 4.3 busy, 1.3 idle, 66.7k rooms, 7 ms paused | 0.2 stolen, 4.6 busy, 1.9 idle, 66.7k rooms, 6 ms paused |

**The machines mostly waited, for two serial stages.** A quarter of the cores was idle throughout.

1. **The store.** Its one stage was busy 99% of the time, on 0.65 cores. A commit waited 70 ms for it, and a round took 156 ms. A join or leave needs many rounds in a row, and took 2 s.
2. **The network's one loop.** It did 0.6 cores of work in calm, half of that delivering frames. On these machines a thread that is ready waits for a core about as long as it runs, so that is its limit. Its tasks waited 10 ms on the median node, and 65 ms where 1.5 cores were stolen.
3. **Sign-ins,** which are a window over the store's latency: 512 reads of 250 to 400 ms. That is about 2,000 a second, of which the usual churn takes 800.
4. **After the zone, the keys of reopened rooms.** 30,000 reads waited on each node, and went down by under 100 a second. Posts to those rooms timed out, and closed every door.

**The last were last because of their hosts.** Nodes 3 and 9 had lost 1.6 cores. After the death their loops fell 220 ms behind, their streams ended as too slow, and their clients were never all live again. Node 4 refused most of its posts for another reason ([T1580](bugs/T1580-a-slow-node-refuses-its-own-posts-for-good.md)).

**The audit failed.** It counted no repeat, no gap and no wrong order in 1.2 billion deliveries. But 4.2 million rooms were not live for a client at the end, 26.9 million deliveries were missed, and 20,293 of those [counted as lost](#every-counted-loss). No room was read back.

## Run 3: the new store

At `24aff499`, with the journal in files of its own, the table of heads, and pauses that aim at 8 ms. It ran without the ahead-of-time cache, which a JVM refuses if it starts with an agent. Of 35 fresh machines, the five with the most stolen time in a minute of training were left out.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 2.1 | 101.0 | 101.2 | 101.2 |
| Set-up: rooms | 0.1 | 9.5 | 11.2 | 13.7 |
| Set-up: sessions | 0.4 | 48.4 | 52.6 | 56.5 |
| One death: noticed | 3.0 | 3.3 | 3.5 | 3.8 |
| One death: rooms run | 3.0 | 6.0 | 6.0 | 6.0 |
| One death: clients live | 3.0 | 10.0 | 15.0 | 45.0 |
| One death: repair | 60.6 | not in time | not in time | not in time |
| 10 deaths: noticed | 3.0 | 4.5 | 4.8 | 5.0 |
| 10 deaths: rooms run | 3.1 | 9.0 | 10.0 | 11.0 |
| 10 deaths: clients live | 3.6 | not in time | not in time | not in time |
| 10 deaths: repair | 74.1 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 379,466 | 354 | 156/1.43k | 7.51 | 3.25/14.8 | 116/1.2k | 1.21k/2.9k |
| One death: until clients are live | 339,120 | 435 | 375/6.46k | 8.12 | 3.56/37.4 | 1.86k/7.57k | 2.02k/2.97k |
| One death: afterwards | 299,918 | 457 | 289/6.85k | 8.74 | 3.87/26.4 | 251/4.85k | 1.86k/2.98k |
| 10 deaths: until clients are live | 82,508 | 1.37k | 475/9.76k | 8.34 | 3.67/23.8 | 14.4k/55.3k | 2.39k/3.21k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 18% | 1% | 3% | 3% | 3% | 12% | 7% | 6% | 47% |
| Set-up: rooms | 24% | 1% | 3% | 3% | 4% | 14% | 6% | 6% | 39% |
| Set-up: sessions | 24% | 4% | 2% | 7% | 3% | 10% | 4% | 2% | 44% |
| Calm | 38% | 4% | 1% | 11% | 4% | 13% | 2% | 4% | 25% |
| One death: until clients are live | 40% | 5% | 3% | 13% | 3% | 12% | 2% | 3% | 20% |
| One death: afterwards | 37% | 6% | 1% | 12% | 3% | 12% | 4% | 3% | 21% |
| 10 deaths: until clients are live | 42% | 15% | 1% | 14% | 3% | 9% | 2% | 1% | 14% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.33 | 0.7 | 0.17 | 0.04 | 0.21 | 2.34 | 0.01 | 0.73 | 923 | 8.86 | 32 |
| Set-up: rooms | 0.24 | 0.5 | 0.33 | 0.35 | 0.1 | 2.45 | 0 | 0.64 | 1.08k | 13 | 23 |
| Set-up: sessions | 0.17 | 0.99 | 0.93 | 0.69 | 1.05 | 0 | 6.85 | 0 | 2.89k | 43.4 | 866 |
| Calm | 0.53 | 6.09 | 2.69 | 0.6 | 0.77 | 3.96 | 4.06 | 0.72 | 7.08k | 22.2 | 32 |
| One death: until clients are live | 1.06 | 15.4 | 7.72 | 1.68 | 2.02 | 9.73 | 180 | 0.8 | 9.97k | 39.5 | 42.5 |
| One death: afterwards | 1.43 | 14.6 | 6.04 | 0.78 | 1.98 | 7.33 | 16.6 | 0.97 | 9.48k | 33.3 | 51.4 |
| 10 deaths: until clients are live | 6.36 | 24 | 13.1 | 3.59 | 4.66 | 21.7 | 2.5k | 0.98 | 13.3k | 75.4 | 81 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 4, 19, 13 | 0.4 stolen, 2.4 busy, 3.6 idle, 1.9k rooms, 15 ms paused | 0.3 stolen, 2.2 busy, 3.8 idle, 2.07k rooms, 9 ms paused |
| Set-up: rooms | 1, 6, 9 | 2.1 stolen, 2.7 busy, 1.6 idle, 59.4k rooms, 21 ms paused | 0.3 stolen, 2.7 busy, 3.3 idle, 66.7k rooms, 13 ms paused |
| Set-up: sessions | 24, 27, 1 | 0.3 stolen, 3.7 busy, 2.7 idle, 66.7k rooms, 35 ms paused | 0.2 stolen, 3.1 busy, 3.5 idle, 66.7k rooms, 43 ms paused |
| One death: rooms run | 27, 28, 29 | 0.0 stolen, 5.0 busy, 1.7 idle, 69k rooms, 38 ms paused | 0.1 stolen, 5.2 busy, 1.5 idle, 68.9k rooms, 41 ms paused |
| One death: clients live | 6, 1, 27 | 0.2 stolen, 5.6 busy, 1.1 idle, 69k rooms, 55 ms paused | 0.1 stolen, 5.0 busy, 1.6 idle, 69k rooms, 39 ms paused |
| 10 deaths: rooms run | 26, 29 | 0.2 stolen, 5.6 busy, 1.2 idle, 102k rooms, 80 ms paused | 0.1 stolen, 5.6 busy, 1.2 idle, 105k rooms, 85 ms paused |
| Calm: the typical post | 6, 1, 27 | 0.2 stolen, 5.3 busy, 1.3 idle, 66.7k rooms, 43 ms paused | 0.1 stolen, 4.4 busy, 2.0 idle, 66.7k rooms, 22 ms paused |

**The store was no longer the limit, and the slowest machines' network loops were.** A commit needs all three of its homes, so a round took 67 ms even on a node whose own queues were all under 3 ms. Nodes 1 and 27 had little stolen time, but needed a fifth more CPU for the same work, and their loops waited 100 ms. After the zone the collector took over a core, three times as much as with the old options. The audit failed as before, with 826,068 missed deliveries, of which 166 counted as lost.

## Run 4: the loop on a thread of its own

At `f590e299`, also without the cache. Of 36 fresh machines, the six that took longest to train were left out. **A mistake in a script deleted this run's samples,** so there are only the nodes' own results, and what was looked at during the run.

| | Posts back at their authors, a second | A post | A sign-in |
| --- | --- | --- | --- |
| Calm, seconds 30 to 45 | 397,000 | 128/696 | 96/403 |
| The 15 s after one death | 368,000 | 205/3.62k | 815/3.49k |
| The last 15 s | 52,800 | 815/31.7k | 46.7k/68.2k |

The loop's wait fell to 2 to 5 ms, and the waiting moved to the workers. Two starved nodes handed over their rooms in calm. The audit failed, with 19.8 million missed deliveries.

**The idle cores are not to be had.** We had read a quarter of idle time as a sign that the machines only waited. A C program on a spare machine says otherwise. Its threads each worked for 200 µs and slept at random:

| Threads; mean sleep | Cores used | Threads waiting for a core |
| --- | --- | --- |
| 8; 100 µs | 4.2 | 0.03 |
| 16; 400 µs | 4.7 | 1.2 |
| 24; 600 µs | 5.5 | 1.8 |
| 24; 200 µs | 6.7 | 7.6 |

So with many short tasks these machines give about 6.7 of their 8 cores, and queue from 5 on. Their kernel is started with an option that seems to pack threads onto few cores; we left it alone. A node used 5.2 cores in calm, and its tunnel one more. **The machines are busy, so each needs less to do.**

## Run 5: the power of all thirty is cut

At `f954f208`, with the cache, on run 4's machines without the six that trained slowest or had lost the most time. `machines/thirty-power-cut.json` lost its power at second 35, which dropped all unsynced writes.

**Nothing was lost.** All 24,471,031 accepted posts were read back, and all 14.7 million confirmed memberships, from the users' records and the rooms' lists. The cluster had formed again 7 s after the restart. **The rooms ran after 85 s, where the target is 60,** and `b09d7e51` took 8 minutes. The one machine that we looked at was 64% idle meanwhile. What it waited for was not sampled.

Before the cut, seconds 0 to 30 had 393,000 posts a second. A post took 95 to 115 ms, and the slowest 1% 0.5 to 1.4 s.

**The benchmark had been crippling its own victims.** For 10 s before a kill, a node saves each change of its clients' positions. That took a monitor on every delivery, and the workers queued there: in this run the rate fell to a third. So in runs 2 to 4 the dying nodes had stalled before they died. Those locks have no queue now.

## Run 6: wider windows, and nodes that yield

At `6ba25771`, with the cache. It has wider windows for sign-ins and keys, catching up from the relay, and copies of the heads in memory. Of run 4's machines, the five that trained slowest and the one that had lost the most time in run 5 were left out.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 2.1 | 182.7 | 183.0 | 183.1 |
| Set-up: rooms | 0.1 | 4.9 | 5.3 | 11.0 |
| Set-up: sessions | 0.4 | 51.3 | 56.3 | 74.8 |
| One death: noticed | 3.0 | 3.3 | 3.6 | 3.7 |
| One death: rooms run | 3.0 | 5.0 | 6.0 | 6.0 |
| One death: clients live | 3.0 | 8.0 | 10.0 | 10.0 |
| One death: repair | 60.7 | not in time | not in time | not in time |
| 10 deaths: noticed | 3.0 | 4.3 | 5.2 | 5.6 |
| 10 deaths: rooms run | 3.1 | 8.0 | 12.0 | 16.0 |
| 10 deaths: clients live | 3.6 | 63.0 | not in time | not in time |
| 10 deaths: repair | 75.5 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 377,919 | 373 | 148/2.07k | 11.2 | 5.08/50.3 | 111/872 | 786/2.8k |
| One death: until clients are live | 327,298 | 465 | 309/8.85k | 11.1 | 5.07/50 | 1.25k/3.49k | 1.68k/3.23k |
| One death: afterwards | 353,438 | 402 | 178/6.82k | 9.8 | 4.4/37.1 | 138/1.29k | 795/2.93k |
| 10 deaths: until clients are live | 169,531 | 656 | 803/8.98k | 12.1 | 5.53/60.7 | 1.65k/9.24k | 2.59k/3.96k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 16% | 0% | 2% | 2% | 4% | 13% | 7% | 6% | 50% |
| Set-up: rooms | 25% | 1% | 3% | 4% | 5% | 11% | 6% | 2% | 44% |
| Set-up: sessions | 25% | 3% | 1% | 2% | 3% | 10% | 6% | 2% | 47% |
| Calm | 43% | 3% | 1% | 7% | 5% | 16% | 5% | 3% | 17% |
| One death: until clients are live | 46% | 4% | 2% | 9% | 6% | 16% | 4% | 2% | 13% |
| One death: afterwards | 42% | 4% | 1% | 10% | 6% | 17% | 3% | 2% | 16% |
| 10 deaths: until clients are live | 45% | 11% | 1% | 12% | 4% | 13% | 4% | 1% | 9% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.29 | 0.73 | 0.08 | 0.03 | 0.09 | 1.72 | 0 | 0.41 | 706 | 7.22 | 32.3 |
| Set-up: rooms | 0.35 | 0.82 | 0.79 | 0.54 | 0 | 5.17 | 0 | 0.17 | 1.1k | 20.1 | 28.7 |
| Set-up: sessions | 0.15 | 0.96 | 0.21 | 0.14 | 0.35 | 0 | 0.05 | 0 | 2.14k | 38.8 | 854 |
| Calm | 5.17 | 3.16 | 4.22 | 0.55 | 0.55 | 5.51 | 13.4 | 0.7 | 12.3k | 27.1 | 49.1 |
| One death: until clients are live | 38.5 | 5.42 | 10.2 | 1.21 | 1.21 | 7.89 | 39.1 | 0.57 | 14.9k | 42.4 | 68.1 |
| One death: afterwards | 22.7 | 3.15 | 8.01 | 0.42 | 0.63 | 6.94 | 37.3 | 0.6 | 15.1k | 28.5 | 59.8 |
| 10 deaths: until clients are live | 93.5 | 6.61 | 20.9 | 1.63 | 3.01 | 20.9 | 138 | 0.47 | 18.3k | 61.2 | 115 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 2, 23, 29 | 0.4 stolen, 1.7 busy, 4.1 idle, 4.38k rooms, 7 ms paused | 0.3 stolen, 2.0 busy, 4.1 idle, 4.54k rooms, 7 ms paused |
| Set-up: rooms | 20, 16, 11 | 3.4 stolen, 2.7 busy, 1.2 idle, 62.7k rooms, 40 ms paused | 0.2 stolen, 2.9 busy, 3.7 idle, 67.3k rooms, 20 ms paused |
| Set-up: sessions | 20, 16, 11 | 2.5 stolen, 3.2 busy, 2.1 idle, 68.4k rooms, 38 ms paused | 0.2 stolen, 2.7 busy, 3.9 idle, 67.5k rooms, 39 ms paused |
| One death: rooms run | 22, 24, 28 | 0.1 stolen, 5.7 busy, 0.7 idle, 76k rooms, 41 ms paused | 0.1 stolen, 5.4 busy, 1.0 idle, 75.9k rooms, 42 ms paused |
| One death: clients live | 1, 5, 23 | 0.6 stolen, 5.4 busy, 0.7 idle, 76.1k rooms, 66 ms paused | 0.1 stolen, 5.3 busy, 1.0 idle, 76.1k rooms, 42 ms paused |
| 10 deaths: rooms run | 7, 11 | 1.1 stolen, 5.5 busy, 0.5 idle, 70.9k rooms, 86 ms paused | 0.1 stolen, 5.9 busy, 0.8 idle, 117k rooms, 60 ms paused |
| 10 deaths: clients live | 11, 19 | 0.7 stolen, 5.7 busy, 0.6 idle, 80.9k rooms, 79 ms paused | 0.1 stolen, 5.9 busy, 0.7 idle, 117k rooms, 61 ms paused |
| Calm: the typical post | 6, 18, 11 | 1.2 stolen, 4.6 busy, 0.9 idle, 16.3k rooms, 46 ms paused | 0.2 stolen, 4.7 busy, 1.4 idle, 73.2k rooms, 27 ms paused |

**The lost zone no longer collapses the cluster.** The 19 survivors carried about half of the posts, and half of them had their clients live after 63 s. They were out of CPU: the collector took 1.05 cores of each, reading missed posts 0.49, and looking up names 0.28.

Five starved nodes handed over their rooms in calm. One of them then refused nearly all its own posts, which the first fix of T1580 had been meant to prevent. The preload took 183 s instead of 66, with half of the cores idle. We suspect that it went at the pace of a clerk on a starved node, since all windows fill with the slowest clerk's users. Threads of their own for the sockets had switched on at the first burst and stayed on, which raised the network's CPU from 0.54 to 0.79 cores.

## Run 7: the last

At `45b6e109`, without the cache, which for a few minutes was suspected of costing CPU. It has the doubled beat, the peers' calm rate, fewer hedges, and a line of their own for homes' repairs. Of 37 machines, the seven that trained slowest were left out.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 2.1 | 90.0 | 90.3 | 90.3 |
| Set-up: rooms | 0.1 | 4.6 | 5.2 | 6.6 |
| Set-up: sessions | 0.4 | 46.3 | 50.8 | 53.8 |
| One death: noticed | 3.0 | 3.4 | 3.8 | 4.1 |
| One death: rooms run | 3.0 | 4.0 | 5.0 | 6.0 |
| One death: clients live | 3.0 | 6.0 | 10.0 | 11.0 |
| One death: repair | 60.7 | not in time | not in time | not in time |
| 10 deaths: noticed | 3.0 | 4.0 | 5.9 | 6.2 |
| 10 deaths: rooms run | 3.1 | 8.0 | 11.0 | 11.0 |
| 10 deaths: clients live | 3.6 | 52.0 | 75.0 | not in time |
| 10 deaths: repair | 75.6 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 393,718 | 333 | 72.7/856 | 8.39 | 3.69/38.2 | 45.6/455 | 340/2.16k |
| One death: until clients are live | 347,748 | 410 | 195/8.09k | 9.53 | 4.27/73.9 | 885/3.33k | 1.3k/3.1k |
| One death: afterwards | 351,118 | 391 | 119/6.16k | 8.92 | 3.96/64.1 | 85/3.39k | 803/2.95k |
| 10 deaths: until clients are live | 169,456 | 662 | 782/10.5k | 11.3 | 5.15/50.2 | 1.13k/8.36k | 2.39k/3.8k |
| 10 deaths: afterwards | 251,393 | 446 | 684/1.99k | 11.6 | 5.3/50.5 | 489/4.08k | 2.61k/3.83k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 22% | 1% | 3% | 2% | 4% | 12% | 4% | 6% | 46% |
| Set-up: rooms | 26% | 2% | 4% | 7% | 4% | 11% | 3% | 2% | 41% |
| Set-up: sessions | 25% | 3% | 2% | 3% | 3% | 10% | 4% | 2% | 48% |
| Calm | 41% | 2% | 1% | 7% | 4% | 15% | 4% | 4% | 22% |
| One death: until clients are live | 42% | 4% | 3% | 9% | 4% | 13% | 5% | 3% | 17% |
| One death: afterwards | 41% | 4% | 1% | 10% | 4% | 14% | 4% | 3% | 19% |
| 10 deaths: until clients are live | 45% | 13% | 1% | 12% | 4% | 11% | 4% | 1% | 9% |
| 10 deaths: afterwards | 42% | 12% | 0% | 16% | 5% | 13% | 3% | 1% | 9% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.32 | 0.82 | 0.11 | 0.03 | 0.12 | 2.17 | 0 | 0.46 | 839 | 10.7 | 25.4 |
| Set-up: rooms | 0.33 | 0.76 | 0.77 | 0.53 | 0 | 6.2 | 0 | 0.2 | 1.15k | 23.3 | 32.4 |
| Set-up: sessions | 0.16 | 0.89 | 0.22 | 0.22 | 0.47 | 0 | 0.04 | 0 | 2.1k | 41.4 | 838 |
| Calm | 1.52 | 1.88 | 1.2 | 0.43 | 0.46 | 2.78 | 2.92 | 0.57 | 8.44k | 20.7 | 39.1 |
| One death: until clients are live | 20.7 | 3.25 | 4.11 | 1.47 | 1.17 | 3.12 | 11.8 | 0.6 | 11.6k | 33.6 | 60.3 |
| One death: afterwards | 6.17 | 2.06 | 3.82 | 0.76 | 1.06 | 4.53 | 17.3 | 0.57 | 12.8k | 24.5 | 61.6 |
| 10 deaths: until clients are live | 104 | 8.04 | 13.5 | 1.42 | 2.44 | 17.5 | 78.7 | 0.53 | 17.8k | 64.2 | 119 |
| 10 deaths: afterwards | 63.8 | 7.26 | 18.2 | 0.8 | 3.19 | 16.1 | 97 | 0.45 | 18.7k | 62.1 | 108 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 9, 17, 14 | 0.2 stolen, 2.5 busy, 3.8 idle, 5.45k rooms, 10 ms paused | 0.2 stolen, 2.5 busy, 3.7 idle, 7.55k rooms, 11 ms paused |
| Set-up: rooms | 17, 10, 19 | 0.6 stolen, 3.9 busy, 2.7 idle, 58.5k rooms, 29 ms paused | 0.0 stolen, 3.4 busy, 3.3 idle, 66.7k rooms, 23 ms paused |
| Set-up: sessions | 9, 19, 13 | 0.6 stolen, 2.9 busy, 3.2 idle, 66.7k rooms, 34 ms paused | 0.2 stolen, 2.9 busy, 3.8 idle, 66.7k rooms, 41 ms paused |
| One death: rooms run | 27, 19, 23 | 0.8 stolen, 5.2 busy, 0.7 idle, 73.7k rooms, 56 ms paused | 0.1 stolen, 5.2 busy, 1.2 idle, 73.7k rooms, 34 ms paused |
| One death: clients live | 0, 27, 26 | 2.2 stolen, 4.7 busy, 0.5 idle, 73.6k rooms, 92 ms paused | 0.1 stolen, 4.9 busy, 1.4 idle, 73.7k rooms, 34 ms paused |
| 10 deaths: rooms run | 20, 23 | 2.0 stolen, 4.8 busy, 0.5 idle, 66.8k rooms, 91 ms paused | 0.1 stolen, 5.9 busy, 0.8 idle, 116k rooms, 63 ms paused |
| 10 deaths: clients live | 7, 20 | 2.0 stolen, 4.9 busy, 0.5 idle, 84k rooms, 94 ms paused | 0.1 stolen, 6.0 busy, 0.7 idle, 116k rooms, 64 ms paused |
| Calm: the typical post | 18, 27, 22 | 1.0 stolen, 4.4 busy, 1.1 idle, 71.3k rooms, 36 ms paused | 0.1 stolen, 4.4 busy, 1.8 idle, 71.3k rooms, 21 ms paused |

Calm here includes the 10 s in which node 17 saves its clients. Seconds 15 to 45 had all 400,000 posts a second, at 64 to 72 ms and a p99 of 203 to 317, beside the echo's 18 to 21. The audit, which waits for the very last client, has the sessions back after 139 s and 101 s.

**The last were last because of their hosts.** Six nodes handed over their rooms. Node 0 lost three to four cores from second 75 on, its streams ended, and most of its clients were not live until it died with its zone. Nodes 20 and 7 lost two cores after the zone.

## What stands in the way

A node uses 5.6 cores in calm, with its tunnel. Nineteen survivors would need 8.9 each, and the machines give about 6.7. If a recovery is to have 1.6 of those, **calm must fall to 3.2.** That would also end the queues for a core, which are most of a post's 70 ms. The cores are run 7's medians. The aims and the ways are guesses.

| Stage | Calm | After the zone | Aim for calm | How |
| --- | --- | --- | --- | --- |
| Outside the JVM: the tunnel, the loop device and the samplers | 1.26 | 0.9 | 0.7 | It should follow the bytes. A post is 3.3 kB on the network and 4.8 kB on disk. Send less with each commit and frame, and write each post once. Real machines would not pay most of it |
| Workers, without the benchmark | 1.28 | 1.5 | 0.85 | Submitting takes 0.16, the room and its log 0.18, relays 0.11 and deliveries 0.17. No step is large. They wait for a core four times as long as they run, so wake fewer |
| The store, with RocksDB's own threads | 0.92 | 1.05 | 0.45 | The writer needs only 0.17. Sealing, rows and compaction take 0.41, and repairs and reads 0.2, which follow the hedges |
| The network's loop | 0.52 | 0.40 | 0.35 | Fewer bytes, and one frame for many rooms |
| The log's thread | 0.41 | 0.36 | 0.25 | Packed answers, and no object for each round |
| Shared state | 0.34 | 0.38 | 0.1 | That is for only 1,600 writes of presence a second. Write a node's presence in batches, or not to disk |
| Names | 0.20 | 0.28 | 0.05 | Each first post to a room looks it up, though the node's relay knows the owner |
| The collector | 0.18 | 1.17 | 0.15 | Calm is fine. A recovery's cards and promotions are not |
| The benchmark, its agent, compilers and timers | 0.5 | 0.8 | 0.3 | After the zone its retries take 0.15 |

Four things are not matters of CPU alone:

1. **Repair does not keep up, and that loses posts** ([D1581](bugs/D1581-a-death-and-a-zone-lose-posts-that-a-slow-home-missed.md)). No run finished repairing one death within 90 s. This comes first.
2. **A node that loses three cores still falls over.** Handing over its rooms is not enough, since it keeps its clients and its seats.
3. **The set-up is 70 times its limit, with half of the cores idle.** It waits on windows. So, it seems, does the return of the rooms after a power cut.
4. **The benchmark does not save all of a dying node's clients.** Eight threads did not mend that, and the saving costs those nodes their last 10 s. No audit of this size can pass until it is mended.

## Every counted loss

The ledgers were kept until each kind had been looked at, and are gone now. A copy of the audit printed every lost case, and those were grouped by the client's state.

| Run | Counted | Trace |
| --- | --- | --- |
| 2, 3 | 20,293 and 166 lost | **The benchmark's.** Of the 20,227 and 166 that were printed, every one was a client of a killed node, and the post lay ahead of it. A dying node sent its clients' positions through the streams under test. In run 2 some of those had ended seconds before the kill, so the heir's copy was old, and the audit took it for a client that had stayed live without posts. The positions now have connections of their own, and no later run has such a case |
| 2 | 7 missed "as its user left" | Two clients, each of which was still signing in at its user's leave. The benchmark enters a room as left once `signed_in` omits it, though the session still owes its posts. So they were **probably only late.** The ledger cannot tell |
| 4 | 1,590 lost | **Late signals.** All were on nodes 8 and 13, which had lost the most time to their hosts. A client stayed live for over 5 s with no post and no signal, signed in again, and had not caught up when the run ended |
| 4, 6 | 16 and 48 repeats; 2 and 1 `rejoined` | **Probably the benchmark's.** We followed three. Each was a client of a killed node that had left the room, and whose last state had not been saved in time. At a sign-in without that `left`, it got the stay again, as the protocol says |
| 6 | 6,151 missed, none lost | All that were read back are stored. The one that we followed was a client of a killed node that had not been saved, so nothing shows what it got |
| 6 | 845 posts gone from the survivors | **Real:** [D1581](bugs/D1581-a-death-and-a-zone-lose-posts-that-a-slow-home-missed.md). 1,984,279 of 2,000,010 rooms were read, after an operator's `accept-loss`. The rest were cut off when we stopped a slow machine |
| 7 | 2,886 posts gone from the survivors | **Real,** and D1581 again, in one shard. All 2,000,010 rooms were read |
| 7 | 8,515 missed, none lost | All are stored. For 7,676 the client has no entry at all in that room, and for 833 its last is on a killed node, so these look like unsaved clients. Six were for clients that were still connected at the end |
| 7 | 59 repeats; 3 `rejoined` | The one example has the form of runs 4 and 6. They were not followed |

No run counted a gap or a wrong order. Clients that were not saved left 22, 5, 132, 190 and 236 million deliveries unaudited in runs 2, 3, 4, 6 and 7, of 1.2 to 1.5 billion each. So **the new way to send positions has left more unaudited,** or else the serial threads' priority has, which came in the same run. Late signals and slow sign-ins failed every audit, and were not traced one by one.
