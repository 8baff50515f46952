# Thirty machines with volumes and copies across zones

**Neither run that was read back lost a post, and [the last run](#run-10-the-last) comes back from a lost zone with no operator.** It still misses every target of time, and fails its audit on late and unexplained signals. These runs took 277 core-hours. The power cut was not repeated on the volumes, and 120 machines were not run.

The method and the limits are those of [the first seven runs](where-the-time-goes.md#method). Each run was made once, with the ahead-of-time cache, and with the results in `/dev/shm`.

## The questions, written before any machine was borrowed

1. On five machines: why are a dying node's clients not saved? In run 7 the saving thread had 0.16 s of a core in 9 s. We suspect the disk: its logs are mapped files, and the ledger is written through, beside a journal that syncs all the time. Also, does the tunnel's cost follow packets or bytes?
2. On thirty, as the changes land: is a post still lost after a death and a zone, how many cores does calm take, and what limits the zone's recovery then?
3. On six machines: why do workers wait for a core four times as long as they run, while 1.6 cores are idle? We suspect the protocol threads' niceness of -10, since the kernel balances cores by weight.

## Five and six machines

**The clients were all saved on five machines,** with the results on the disk, so that run did not show the cause. Reading found one: the eight savers split the work by the users' first node, so one of them had nearly all of it. That is mended, the results moved off the disk, and the niceness went, all before run 8. There each dying node saved its clients in 1.2 to 4.0 s, and nothing was unaudited. We do not know which of the three did it.

**The tunnel** is two processes and some of the kernel's threads. It took about 0.75 cores with 4 peers, and 1.26 with 29 at the same rate of posts, so both packets and bytes count. A synthetic test of sizes and rates was too noisy to divide it.

**The niceness did harm,** and [was taken back](short-pauses-and-serial-threads.md). That run also showed that the store's cost doubled in its first 100 s, which the gate's short rows hide.

## Run 8: nothing is lost

At `c7adff4e`, which acknowledges a commit only on disks that outlive a zone and a node. Of 35 machines, the five with the most stolen time in training were left out. Node 16 lost up to four cores, and handed over its rooms.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 2.1 | 45.3 | 45.4 | 45.4 |
| Set-up: rooms | 0.1 | 4.6 | 5.7 | 6.3 |
| Set-up: sessions | 0.4 | 45.1 | 50.2 | 51.8 |
| One death: noticed | 3.0 | 3.0 | 3.0 | 3.2 |
| One death: rooms run | 3.0 | 5.0 | 5.0 | 6.0 |
| One death: clients live | 3.0 | 7.0 | 7.0 | 7.0 |
| One death: repair | 60.7 | not in time | not in time | not in time |
| 10 deaths: noticed | 3.0 | 3.4 | 3.8 | 4.1 |
| 10 deaths: rooms run | 3.1 | 9.0 | 15.0 | 23.0 |
| 10 deaths: clients live | 3.6 | not in time | not in time | not in time |
| 10 deaths: repair | 77.3 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 398,471 | 303 | 71.7/610 | 7.94 | 3.47/25.6 | 65.5/541 | 369/2.13k |
| One death: until clients are live | 376,174 | 376 | 244/3.51k | 8.57 | 3.78/26.4 | 1.08k/2.85k | 1.44k/2.9k |
| One death: afterwards | 392,754 | 329 | 101/2.72k | 7.34 | 3.17/22.1 | 99.3/918 | 479/2.64k |
| 10 deaths: until clients are live | 142,782 | 755 | 489/10.6k | 8.11 | 3.55/29.1 | 1.77k/20.6k | 2.24k/3.15k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 27% | 1% | 5% | 2% | 2% | 6% | 3% | 4% | 50% |
| Set-up: rooms | 24% | 1% | 3% | 4% | 2% | 6% | 4% | 2% | 54% |
| Set-up: sessions | 23% | 4% | 1% | 3% | 2% | 7% | 7% | 2% | 50% |
| Calm | 39% | 2% | 1% | 6% | 3% | 11% | 7% | 4% | 27% |
| One death: until clients are live | 45% | 3% | 2% | 9% | 3% | 10% | 6% | 2% | 20% |
| One death: afterwards | 42% | 3% | 1% | 9% | 3% | 9% | 5% | 4% | 25% |
| 10 deaths: until clients are live | 47% | 14% | 1% | 8% | 2% | 8% | 4% | 1% | 15% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.32 | 0.92 | 0.23 | 0.05 | 0.27 | 2.44 | 0 | 0.35 | 1.21k | 12.3 | 24.1 |
| Set-up: rooms | 0.13 | 0.67 | 0.47 | 0.39 | 0 | 3.3 | 0 | 0.2 | 602 | 20.3 | 28.1 |
| Set-up: sessions | 0.17 | 0.8 | 0.56 | 0.38 | 0.66 | 0 | 0.17 | 0 | 1.88k | 40.1 | 799 |
| Calm | 0.64 | 1.89 | 3.61 | 0.2 | 0.31 | 4.73 | 4.39 | 0.58 | 6.23k | 18.6 | 37.6 |
| One death: until clients are live | 3.15 | 4.15 | 18.9 | 2.04 | 1.37 | 16.7 | 61.7 | 0.33 | 9.58k | 37.6 | 67 |
| One death: afterwards | 1.61 | 2.44 | 5.97 | 0.55 | 0.63 | 6.13 | 23.5 | 0.45 | 8.28k | 21.9 | 55.1 |
| 10 deaths: until clients are live | 12.5 | 6.43 | 33.3 | 2.76 | 5.79 | 57.4 | 151 | 0.27 | 12.7k | 61.3 | 127 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 9, 4, 8 | 0.4 stolen, 3.2 busy, 3.4 idle, 3.12k rooms, 15 ms paused | 0.2 stolen, 2.8 busy, 3.9 idle, 5.02k rooms, 12 ms paused |
| Set-up: rooms | 26, 4, 0 | 0.4 stolen, 3.2 busy, 3.3 idle, 62.3k rooms, 22 ms paused | 0.3 stolen, 2.6 busy, 4.1 idle, 66.7k rooms, 20 ms paused |
| Set-up: sessions | 15, 18, 22 | 1.2 stolen, 3.0 busy, 2.7 idle, 66.7k rooms, 37 ms paused | 0.5 stolen, 2.6 busy, 3.9 idle, 66.7k rooms, 40 ms paused |
| One death: rooms run | 28, 6, 13 | 1.1 stolen, 4.8 busy, 1.1 idle, 70.9k rooms, 47 ms paused | 0.3 stolen, 4.9 busy, 1.4 idle, 70.9k rooms, 37 ms paused |
| One death: clients live | 27, 28, 29 | 0.5 stolen, 4.8 busy, 1.5 idle, 70.9k rooms, 35 ms paused | 0.3 stolen, 4.9 busy, 1.5 idle, 70.9k rooms, 38 ms paused |
| 10 deaths: rooms run | 13, 29 | 0.8 stolen, 5.7 busy, 0.8 idle, 95.9k rooms, 75 ms paused | 0.1 stolen, 6.2 busy, 0.8 idle, 108k rooms, 67 ms paused |
| Calm: the typical post | 15, 16, 8 | 1.3 stolen, 4.2 busy, 1.3 idle, 68.5k rooms, 36 ms paused | 0.5 stolen, 4.1 busy, 1.9 idle, 68.6k rooms, 19 ms paused |

**All 2,000,010 rooms were read back from the 19 survivors, and none of 72 million posts was gone.** Nothing was repeated, gapped, reordered or unaudited. Calm took 5.0 cores a node.

**The audit failed, mostly because the dead node's seats were not replaced when the zone died.** Their merges began 50 s after the death, and each needed about 120 pages in a row. So some groups had two seats of five. About 4,000 sessions of each node never signed in, and their rooms were given up and opened again without end.

| Counted | Trace |
| --- | --- |
| 878,351 missed, none lost | All are stored. The two examples are clients that were still signing in at the end. So, presumably, are the wrong watchers of presence, and the one member without sessions |
| 109,580 `NAME_LOST`, 487,715 slow sign-ins | The examples came after the zone. They were not followed one by one |
| 34,292 unexplained `NO_CONNECTION` | **The audit's.** Both examples are rooms of node 16, at the first death. A 29th of the rooms that it had handed over were on the node that died, which fits the count. The audit now knows of such a node |
| 28 signals after over 5 s | The examples are on node 8, which its host starved. Not traced further |
| 315 stored posts in no ledger | Excused as a killed node's last moment. Not followed |

**A post takes 58 ms even on a node with 3.6 idle cores.** The two hops outside the log take 14 ms. A commit takes 15 at best and 68 on average, since it waits for the slowest of three seats.

## Run 9: starved hosts

At `b4059d39`. Of 36 machines the six worst were left out, and yet **eight of the rest lost three to five cores** for minutes. So its times say little of the code.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 2.1 | 200.3 | 200.3 | 200.4 |
| Set-up: rooms | 0.1 | 5.8 | 7.5 | 12.8 |
| Set-up: sessions | 0.4 | 40.3 | 48.3 | 57.2 |
| One death: noticed | 3.0 | 3.0 | 3.2 | 3.6 |
| One death: rooms run | 3.0 | 6.0 | 7.0 | 7.0 |
| One death: clients live | 3.0 | 11.0 | 14.0 | not in time |
| One death: repair | 60.8 | not in time | not in time | not in time |
| 10 deaths: noticed | 3.0 | 3.5 | 4.7 | 5.0 |
| 10 deaths: rooms run | 3.1 | 24.0 | 27.0 | 30.0 |
| 10 deaths: clients live | 3.6 | not in time | not in time | not in time |
| 10 deaths: repair | 77.2 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 376,867 | 294 | 76.8/2.61k | 11 | 5/77.9 | 55.5/1.24k | 668/2.77k |
| One death: until clients are live | 319,681 | 405 | 225/7.6k | 11.6 | 5.28/88 | 1.2k/7.37k | 1.84k/2.98k |
| One death: afterwards | 321,960 | 365 | 196/8.06k | 14.7 | 6.84/95.7 | 183/28.2k | 1.56k/2.98k |
| 10 deaths: until clients are live | 75,505 | 1.41k | 506/24.9k | 11.3 | 5.15/62.2 | 9.96k/34.3k | 2.24k/3.46k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 15% | 0% | 2% | 2% | 3% | 8% | 18% | 6% | 47% |
| Set-up: rooms | 22% | 1% | 3% | 3% | 3% | 7% | 17% | 2% | 43% |
| Set-up: sessions | 22% | 5% | 1% | 3% | 2% | 8% | 14% | 3% | 43% |
| Calm | 37% | 2% | 1% | 4% | 3% | 9% | 14% | 3% | 27% |
| One death: until clients are live | 42% | 5% | 2% | 5% | 2% | 6% | 13% | 2% | 21% |
| One death: afterwards | 39% | 4% | 1% | 6% | 3% | 7% | 18% | 3% | 21% |
| 10 deaths: until clients are live | 46% | 15% | 1% | 6% | 2% | 7% | 9% | 1% | 13% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.32 | 1.02 | 0.18 | 0.07 | 0.63 | 3.35 | 0.13 | 1.16 | 649 | 8.86 | 48 |
| Set-up: rooms | 0.26 | 0.83 | 1.06 | 0.63 | 0.01 | 5.92 | 0 | 0.15 | 808 | 23.7 | 38.4 |
| Set-up: sessions | 0.26 | 1 | 1.23 | 0.64 | 0.68 | 0 | 1.93 | 0 | 2.01k | 51.3 | 891 |
| Calm | 0.64 | 1.63 | 2.35 | 0.58 | 0.9 | 4.46 | 6.88 | 0.57 | 4.13k | 19.4 | 47.4 |
| One death: until clients are live | 2.17 | 2.73 | 9.42 | 1.35 | 2.36 | 10.2 | 42.7 | 0.38 | 6.78k | 37.4 | 72.3 |
| One death: afterwards | 1.53 | 2.18 | 9.14 | 1.02 | 1.71 | 10 | 39.1 | 0.89 | 7.2k | 29.5 | 66.8 |
| 10 deaths: until clients are live | 35.3 | 11.9 | 39.4 | 5.18 | 7.41 | 34.2 | 171 | 0.47 | 12.8k | 74.5 | 149 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 2, 8, 12 | 2.5 stolen, 1.5 busy, 2.7 idle, 1.15k rooms, 15 ms paused | 1.2 stolen, 1.7 busy, 3.7 idle, 9.22k rooms, 9 ms paused |
| Set-up: rooms | 10, 0, 12 | 4.2 stolen, 2.2 busy, 1.1 idle, 59.5k rooms, 73 ms paused | 0.8 stolen, 2.4 busy, 3.7 idle, 66.7k rooms, 24 ms paused |
| Set-up: sessions | 8, 21, 12 | 3.1 stolen, 2.7 busy, 1.5 idle, 66.7k rooms, 57 ms paused | 0.6 stolen, 2.6 busy, 3.8 idle, 66.7k rooms, 51 ms paused |
| One death: rooms run | 8, 12, 21 | 3.4 stolen, 4.0 busy, 0.5 idle, 71.2k rooms, 78 ms paused | 0.3 stolen, 4.8 busy, 1.6 idle, 71.4k rooms, 44 ms paused |
| One death: clients live | 12, 1, 10 | 4.2 stolen, 3.9 busy, 0.5 idle, 71k rooms, 105 ms paused | 0.4 stolen, 4.5 busy, 1.9 idle, 71.5k rooms, 37 ms paused |
| 10 deaths: rooms run | 8, 1 | 1.9 stolen, 5.1 busy, 0.6 idle, 98.3k rooms, 100 ms paused | 0.3 stolen, 5.9 busy, 0.8 idle, 112k rooms, 74 ms paused |
| Calm: the typical post | 0, 21, 12 | 3.5 stolen, 3.3 busy, 0.8 idle, 67.2k rooms, 71 ms paused | 0.6 stolen, 3.7 busy, 2.3 idle, 67.8k rooms, 19 ms paused |

Node 10 handed over its rooms, then rested, and its clients were not live again. The others went on at about 85% of the rate. Merges were again open when the zone died. Node 20 then ended, since its leases' warden overflowed its mailbox. **The run was not audited or read back.** A mistake in a script spoilt the gathering of its ledgers, and held the machines for ten more minutes.

## Run 10: the last

At `8f884146` and one commit of this journal. The later changes are to erasing, `recover` and the benchmark's saving. Of 37 machines the seven worst were left out. The hosts took 13% of all cores in calm, and up to four from single machines. Nodes 2, 22 and 27 handed over rooms.

Seconds until so many of the machines had finished:

| | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 2.1 | 96.4 | 96.9 | 96.9 |
| Set-up: rooms | 0.1 | 5.6 | 7.3 | 9.4 |
| Set-up: sessions | 0.4 | 32.6 | 38.2 | 39.3 |
| One death: noticed | 3.0 | 2.9 | 3.0 | 3.1 |
| One death: rooms run | 3.0 | 5.0 | 5.0 | 5.0 |
| One death: clients live | 3.0 | 9.0 | 11.0 | 12.0 |
| One death: repair | 60.7 | 88.0 | not in time | not in time |
| 10 deaths: noticed | 3.0 | 3.4 | 4.0 | 4.4 |
| 10 deaths: rooms run | 3.1 | 9.0 | 16.0 | 18.0 |
| 10 deaths: clients live | 3.6 | 29.0 | not in time | not in time |
| 10 deaths: repair | 76.4 | not in time | not in time | not in time |

Requests, in milliseconds, as typical/slowest 1%:

| | Posts back at their authors, a second | µs of CPU a post (limit 17) | A post | Its limit: two echoes and a sync | An echo | A sign-in | A join or leave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 394,709 | 263 | 68.1/1.5k | 10.3 | 4.63/68.6 | 47.6/991 | 428/2.42k |
| One death: until clients are live | 378,836 | 328 | 190/8.91k | 10.6 | 4.78/53.4 | 946/4.33k | 1.29k/2.93k |
| One death: afterwards | 385,675 | 300 | 150/6.62k | 12.6 | 5.81/77.6 | 135/1.63k | 750/2.83k |
| 10 deaths: until clients are live | 164,444 | 636 | 508/12.7k | 9.94 | 4.47/34 | 1.83k/24.9k | 2.31k/3.31k |

The cores' time, up to the 90%:

| | Computing | Collecting | Compiling | Disk | Sending | Outside the JVM | Stolen | Idle, disk awaited | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 19% | 1% | 3% | 2% | 3% | 8% | 15% | 6% | 44% |
| Set-up: rooms | 18% | 1% | 3% | 5% | 2% | 7% | 15% | 2% | 46% |
| Set-up: sessions | 26% | 5% | 2% | 3% | 2% | 8% | 10% | 2% | 42% |
| Calm | 35% | 2% | 1% | 3% | 3% | 8% | 13% | 4% | 31% |
| One death: until clients are live | 43% | 4% | 2% | 3% | 3% | 8% | 10% | 3% | 24% |
| One death: afterwards | 40% | 3% | 1% | 5% | 3% | 8% | 14% | 3% | 24% |
| 10 deaths: until clients are live | 48% | 13% | 1% | 5% | 3% | 8% | 6% | 1% | 15% |

Milliseconds that work waited on the median machine, for:

| | A worker | The network's loop | The log's thread | The names' thread | The state's thread | The store's commit | The store's read | A sync | A core, summed over threads, in 1 s | Pauses, in 1 s | The longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up: memberships | 0.37 | 1.06 | 0.2 | 0.08 | 0.75 | 3.32 | 0.18 | 0.86 | 764 | 11.8 | 36.2 |
| Set-up: rooms | 0.32 | 0.86 | 0.77 | 0.59 | 0.01 | 8.29 | 0 | 0.29 | 710 | 22.3 | 34.1 |
| Set-up: sessions | 0.27 | 1.28 | 1.31 | 0.68 | 1.01 | 0 | 2.3 | 0 | 2.23k | 55.8 | 858 |
| Calm | 0.58 | 1.56 | 1.65 | 0.51 | 0.69 | 5.43 | 5.93 | 0.64 | 3.45k | 18.6 | 50.2 |
| One death: until clients are live | 1.11 | 2.47 | 7.3 | 1.44 | 1.07 | 7.2 | 29 | 0.36 | 5.57k | 34.2 | 64.7 |
| One death: afterwards | 2.66 | 3.87 | 15.3 | 1.04 | 1.56 | 13.2 | 55.1 | 0.51 | 7.51k | 29 | 75.2 |
| 10 deaths: until clients are live | 22.9 | 8.91 | 41.2 | 3.43 | 5.6 | 32.9 | 151 | 0.39 | 11.9k | 64.4 | 135 |

Why the last were last (cores, rooms owned, and pauses in 1 s):

| | The last tenth | They had | All had |
| --- | --- | --- | --- |
| Set-up: memberships | 26, 1, 22 | 1.0 stolen, 2.0 busy, 3.6 idle, 4.02k rooms, 11 ms paused | 1.0 stolen, 2.0 busy, 3.6 idle, 5.19k rooms, 12 ms paused |
| Set-up: rooms | 18, 2, 1 | 4.0 stolen, 2.2 busy, 1.3 idle, 54.6k rooms, 40 ms paused | 0.8 stolen, 2.3 busy, 4.2 idle, 66.7k rooms, 22 ms paused |
| Set-up: sessions | 17, 1, 23 | 2.0 stolen, 3.0 busy, 2.1 idle, 66.7k rooms, 50 ms paused | 0.6 stolen, 2.9 busy, 3.4 idle, 66.7k rooms, 56 ms paused |
| One death: rooms run | 27, 28, 29 | 0.3 stolen, 4.7 busy, 1.7 idle, 69.7k rooms, 36 ms paused | 0.4 stolen, 4.4 busy, 1.8 idle, 69.7k rooms, 37 ms paused |
| One death: clients live | 3, 23, 19 | 1.9 stolen, 4.8 busy, 1.1 idle, 70k rooms, 70 ms paused | 0.4 stolen, 4.3 busy, 2.1 idle, 70k rooms, 34 ms paused |
| One death: repair | 18, 20, 23 | 1.6 stolen, 4.1 busy, 1.6 idle, 70.1k rooms, 33 ms paused | 1.1 stolen, 4.0 busy, 1.7 idle, 70.1k rooms, 30 ms paused |
| 10 deaths: rooms run | 16, 8 | 2.0 stolen, 4.9 busy, 0.6 idle, 103k rooms, 94 ms paused | 0.4 stolen, 5.7 busy, 0.9 idle, 106k rooms, 73 ms paused |
| 10 deaths: clients live | 8, 20 | 0.8 stolen, 5.5 busy, 0.9 idle, 110k rooms, 72 ms paused | 0.4 stolen, 5.5 busy, 1.2 idle, 110k rooms, 64 ms paused |
| Calm: the typical post | 22, 2, 15 | 2.5 stolen, 3.3 busy, 1.3 idle, 65.5k rooms, 47 ms paused | 0.7 stolen, 3.4 busy, 2.4 idle, 67.4k rooms, 19 ms paused |

**Nothing was missed, lost, repeated, gapped, reordered or unaudited in 1.5 billion deliveries,** and every room was live at the end. All 2,000,010 rooms were read back from the 19 survivors, and none of 73 million posts was gone. 405 stored posts were in no ledger, which the audit puts down to the killed nodes' last moments.

By the audit, the very last client was live 11.9 s after the death and 91.5 s after the zone. The table's 29 s for half of the machines did not last: the median machine had 236,000 clients waiting again from second 195. Of the posts made in the whole run 22 million failed, and the survivors carried at most half of the load.

**The audit failed.** It counted 337,000 signals after more than 5 s, 9.9 million that no event explains, and 541,000 slow sign-ins. The examples came after the zone, and several involve node 2, which lost up to 3.6 cores and whose streams ended at second 193. The ledgers are gone, and the cases were not followed one by one.

Half of the machines had repaired the first death after 88 s, against a target of 75. No group was left without a majority, but that was close.

## What stands in the way

Calm takes about 4.1 cores of a node, where it took 5.6. The aim was 3.2. The hosts differed between the runs, so part of each difference may be theirs.

| Stage, in cores | Run 7 | Run 10 | After the zone | Aim for calm |
| --- | --- | --- | --- | --- |
| Outside the JVM | 1.26 | 0.64 | 0.64 | 0.7 |
| Workers, with the benchmark's clients in run 10 | 1.28 | 1.15 | 1.58 | 0.85 |
| The store's threads, without RocksDB's in run 10 | 0.92 | 0.52 | 0.52 | 0.45 |
| The network's loop | 0.52 | 0.41 | 0.34 | 0.35 |
| The log's thread | 0.41 | 0.41 | 0.41 | 0.25 |
| Shared state | 0.34 | 0.21 | 0.27 | 0.1 |
| Names | 0.20 | 0.05 | 0.26 | 0.05 |
| The collector | 0.18 | 0.14 | 0.96 | 0.15 |

1. **The log's one thread has not become cheaper, and is now the queue.** Its tasks wait 1.7 ms in calm, 15 after the death and 41 after the zone, and a commit passes it three or four times. It has 0.41 cores in both calm and the recovery, so it is probably at the most that one thread gets on these machines. Split it by shard, or make it cheaper.
2. **A commit waits for the slowest of three seats,** and some machine is always starved. With the streams' beat on each of four hops, that keeps the typical post near 60 ms, and the p99 at ten or more times the echo's.
3. **The collector takes a core after the zone,** and the heap grows by 20 MB a second in calm.
4. **A survivor that loses three cores after the zone falls over,** and its clients' retries load all others.
