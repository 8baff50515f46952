# Where the time goes on thirty machines

## The questions, written before any machine was borrowed

One machine holds only four nodes of `thirty.json`'s size, so each has three peers there instead of 29.

1. Does the set-up end? On thirty nodes of one core it drowns in leases (W1201).
2. Are all 400,000 durable posts a second accepted in calm, and how far is their p99 above a bare echo's? `b09d7e51` collapsed before any fault.
3. Where does the time of a death go, and can 19 survivors take a lost zone?
4. Is anything lost, repeated or gapped, and why (L763)?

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

**The audit failed.** It counted no repeat, no gap and no wrong order in 1.2 billion deliveries. But 4.2 million rooms were not live for a client at the end, 26.9 million deliveries were missed, and 20,293 of those counted as lost. No room was read back.
