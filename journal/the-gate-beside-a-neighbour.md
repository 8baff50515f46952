# The gate beside a neighbour

On thirty machines, the two or three that their hosts starve set everybody's times. This page has how one machine now shows that, every run of [the gate's](../benchmarks/README.md#the-gate) rows since 0.1.0's first fixes, and what stands in the way.

The machine is a virtual EPYC of 32 cores, and a fresh one for each *group* of runs. The *wait* is how long all cores together waited for their host, in a run of two to three minutes. **The hosts were often busy, and machines differ by a factor of two in these rows,** so compare only within a group.

## The neighbour

`benchmarks/machines/neighbour.py` takes each core for 10 to 30 ms at a time, at a real-time priority.

| Option | Why not |
| --- | --- |
| An ordinary spinner | A favoured thread pushes it aside, and Linux shares a core in slices far shorter than a host's |
| The workloads' `degrade` with fewer `cores` | It is an event, so it excuses timeouts and refusals. And no thread loses a core that it is running on |
| A real-time spinner | Its time counts as busy, so the audit would soon call the run above capacity and excuse it |
| **The same with a niceness of 19** | Chosen. The niceness changes nothing but the column in `/proc/stat`, which the audit counts as idle |

It differs from a host in two ways. The kernel sees it, and can wake a thread elsewhere. And the nodes share one disk, whose interrupts all go to core 31: while the neighbour is on node 3, the disk is 77% busy for everybody instead of 60%.

## The last runs

Each is a whole row of `bin/gate --fresh`, on a quiet host. A *tenth* run has `--tenth --unprivileged`.

| Group | Commit | Row | Seed | Wait, s | Figures | Audit |
| --- | --- | --- | --- | --- | --- | --- |
| 7 | `99be7049` | `four`, as the next one's control | 1248039 | 9, with the next | p99 18.0 ms | Passes |
| 7 | `99be7049` | `four-beside-half` | 1248039 | | p99 49.9 ms, **2.8 times** that (target 2) | **Fails:** one `TIMEOUT`, 1.2 s into the warm-up |
| 7 | `99be7049` | `death` | 5355677 | 0 | Back in 4.6 s (4.5). Worst second 141 ms | Passes |
| 7 | `99be7049` | `partition` | 9201283 | 2 | All live **9.8 s** after the heal (5) | Passes |
| 8 | `58e20d0f` | `dense-death`, tenth | 10228182 | 3 | Back in **22.0 s** (12), with 776,000 failed posts | **Fails:** node 1 lapsed, and 93,317 signals took over 5 s. It was above capacity in calm |

`flood` and `large-posts` last ran on F, below. `zone` and `starved` did not run.

## The runs on the way

They ran with `look.py`, on the workloads' own seeds unless one is named. Most end earlier than the gate's rows.

| Build | What it adds |
| --- | --- |
| A, `7276663a` | Only the neighbour |
| B, `e7b9331b` | Presence at once, the gauge of denied cores, and large blocks that settle |
| C | B with the first form of early yielding |
| D, `e6a26e60` | Early yielding, the beat that a batch sets off, and a crowd's whole share |
| E | D with slices of sign-ins that grow sooner |
| F, `5240835d` | D with shedding, and fewer syncs and zeros in the store |
| G, `f19f7065` | F and a quarter of an hour's further fixes |

### One node at a time loses cores

| Group | Build | Neighbour | Wait, s | p50; p99, ms | Audit |
| --- | --- | --- | --- | --- | --- |
| 1 | A | None | 2 | 7.9; 20.1 | Passes |
| 1 | A | Half, in turn | 11 | 9.5; 44.5 | Passes |
| 3 | C | Half, in turn | 101 | 14.1; 90 | **Fails:** 2,206 failed posts |
| 3 | C | 65% of node 0 | 1 | 10.8; 63.5 | **Fails:** 31,881 failed posts, 5 `TIMEOUT` |
| 3 | B | 65% of node 0 | 1 | 9.7; 71.2 | **Fails:** 35,216 failed posts, 40,677 `TIMEOUT` |
| 4 | D | Half, in turn | 368 | 23; 188 | **Fails:** 2,133 failed posts |
| 4 | A | Half, in turn | 157 | 14; 94 | **Fails:** 1,744 failed posts |
| 4 | D, with the network's loop always lent | Half, in turn | 167 | 13.8; 97 | **Fails:** 2,292 failed posts, 2 `TIMEOUT` |

Each failure's first case is in the first seconds of the warm-up, where node 0 meets the whole rate with cold code and half of its cores or less. In the last 20 s of group 4 the host was quiet, and the p99 was 60 to 86 ms on A and 97 to 112 on D. So **no gain of yielding shows in this row.** At 65%, C gave away 37,000 of node 0's 67,000 rooms, and that node still used the same 2.1 cores as on B.

A wrong guess: group 3's 90 ms looked like a regression, since the starved node's network had its own thread there and not in group 1. Group 4 shows the same on A, and lending the loop changed nothing.

### A death

| Group | Build | Row | Wait, s | Calm p99, ms | Back, s | Failed | Audit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | A | `five`, tenth | 226 | 614 | 11.5 | 3,750 | **Fails:** 227 late refusals |
| 3 | B | `five`, seed 4410931 | 1 | 21.5 | 6.8 | 0 | Passes |
| 3 | B | The same without concurrent refinement, and a pause interval of 1.5 s | 1 | 24.6 | 7.6 | 0 | Passes |
| 6 | G | The same, with only an interval of 4 s | 932 | 26.6 | 10.0 | 2 | **Fails:** 1.9 million `NAME_LOST` before the warm-up, and failed posts and `TIMEOUT` in it. Not traced |
| 6 | G | `five`, seed 4410931 | 647 | 119 | 9.3 | 0 | Passes |
| 2 | A | `dense-death`, tenth | 149 | 1,670 | 18.8 | 528,000 | **Fails:** a lapse, and late refusals |
| 4 | D | The same | 182 | 100 | 17.9 | 181,000 | **Fails:** the same |
| 5 | F | The same | 560 | 1,940 | 23.0 | 1,280,000 | **Fails:** a lapse, and 307 sign-ins of over 5 s |
| 5 | E | The same | 293 | 1,890 | 14.3 | 621,000 | **Fails:** late refusals, 2 `TIMEOUT`, and 32 late counts of presence |

A calm p99 of 600 ms or more comes mostly from the last seconds before the kill, in which the benchmark saves the doomed node's clients.

### The store

| Group | Build | Row | Wait, s | Figures | Audit |
| --- | --- | --- | --- | --- | --- |
| 1 | A | `flood` | 5 | 209,000 posts a second, 11.2% below its best. Calm after 1 s | Passes |
| 5 | F | `flood` | 26 | 232,000, 13.6% below its best. Calm after 2 s | Passes |
| 2 | A | `large-posts` | 0 | 40% carried, 10.4 writes of a byte | **Fails:** refusals |
| 3 | B | `large-posts` | 0 | 48%, 7.3 | **Fails:** refusals |
| 5 | F | `large-posts` | 0 | 50%, 7.4 | **Fails:** refusals, 2 `TIMEOUT` |
| 5 | F | The same in memory, for 15 s | 0 | 100%, at a p99 of 39 ms | Passes |

## What the fixes cost

`death` ran in turn with `ae0fa7da` in group 6, on three fresh seeds. All audits passed.

| | `ae0fa7da` | G |
| --- | --- | --- |
| Wait, s | 48, 48, 146 | 185, 65, 18 |
| Sessions back, s | 5.2, 5.4, 4.4 | 4.6, 4.6, 5.0 |
| The worst second's p99, ms | 240, 230, 164 | 154, 207, 188 |
| Calm p99, ms | 14.6, 16.4, 19.6 | 11.3, 11.2, 11.1 |
| Cores a node | 1.8, 1.9, 1.7 | 1.4, 1.4, 1.4 |
| Heap a process, bytes | 2,005, 2,007, 2,010 | 2,047, 2,058, 2,049 |

Only the heap shows a cost, of 2%. The release had 1.3 to 1.5 cores and 10 to 13 ms [on a quiet host](the-first-fixes-after-0.1.0.md#what-they-cost), so the gain in calm may be this host's doing.

`busy` ran in turn on a quiet host, in group 9, on three fresh seeds. All audits passed, and no run waited for half a second.

| | `ae0fa7da` | `e93b8a69` |
| --- | --- | --- |
| CPU for a post, µs | 66.7, 64.8, 67.8 | 70.8, 68.1, 67.6 |
| p99, ms | 16.5, 15.7, 18.4 | 19.1, 18.0, 17.3 |
| Heap a process, bytes | 3,018, 2,994, 3,028 | 3,098, 3,061, 3,089 |

The means cost 4% more CPU and 1.3 ms, but the ranges overlap.

**A heal takes twice as long as before.** `partition` ran with `look.py` on seed 9201283, and passed each time:

| Group | Commit | Wait, s | All live after the heal, s | Thousands of sign-ins in each second from the heal |
| --- | --- | --- | --- | --- |
| 9 | `ae0fa7da` | 17 | 5.1 | 41, 45, 37, 21, 23, 10, 7 |
| 8 | `58e20d0f` | 5 | 10.1 | 51, 31, 16, 13, 16, 29, 51, 36, 33, 6 |
| 8 | The same, with no node refusing or shedding clients | 17 | 11.2 | 35, 43, 16, 13, 17, 30, 34, 51, 48, 42, 16 |

So the guess that shedding causes it was wrong. There is a second wave of sign-ins, and all nodes' cores are full until it ends. It is not traced. The benchmark's clients have changed too: they now back off and move to another node when they are sent away.

## Why a survivor lapses

In four of the five runs of `dense-death`, a survivor lapsed about 5 s after the kill, and gave up to 1.3 million subscriptions a `TIMEOUT`. Three times it was node 3, which has the disk's interrupts. Each time it was 2,750 ms behind plus its wait, which is the date of a dead node's news.

Relays wait 1.25 s for their next owner. Beside a neighbour 40,000 to 50,000 rooms miss that, so each survivor has 150,000 to 225,000 signals to give in the 1.25 s that are left. [A patch](../experiments/late-queues/queues.patch) logged node 3's queues from then on:

| After, ms | Signals that wait | Arrivals that wait | Of those, with the dead node's date |
| --- | --- | --- | --- |
| 266 | 0 | 62,000 | 47,000, nearly all relays' steps |
| 460 | 95,000 | 8,000 | 323 |
| 730 | 137,000 | 14,000 | 1,072 |
| 917 | 22,000 | 22,000 | 1,250 |
| 1,075 | 0 | 18,000 | 475 |
| 1,305 | 0 | 18,000 | **2, and the node lapses** |

The signals are through in a second, most of them in the 0.2 s after they count as overdue. But a process that already has a turn among the arrivals keeps that place when its signal comes. Arrivals get an eighth of the time while signals are overdue, and are then 0.3 s long. In the run without a lapse, the last such tasks left after 0.9 s.

A direct turn carries its message, so it cannot be listed a second time among the signals. Two changes might each gain 0.2 s: to count signals of such a date as overdue at once, and to give recovery no share while such tasks are among the arrivals. Both were built later ([R3152](bugs/R3152-two-late-tasks-lapse-a-survivor.md)).

## What stands in the way

- **A starved node's serial threads sit out the neighbour's bursts.** In group 1 nothing queued, and the starved node did as much work as the others. But in each second its holder and its log waited for up to 15 and 17 ms, and its collector stopped it for 17 ms instead of 11 (30 in groups 3 and 4). With three seats on four nodes nearly every post passes it, so all four had the same p99. No hedge fired. Moving rooms does not move those seats.
- **A recovery's workers get under 40% of a survivor.** In `dense-death` on D it uses 6.3 of the 7.2 cores that it is left: the workers 2.45, the collector 0.8, the store's helpers 0.55, the compiler 0.45 and shared state 0.33. Eleven threads wait for a core, and the collector stops it for 72 ms a second.
- **Signals have no slack,** as above, and a lapse adds work when there is least room for it.
- **A flood has dips of 2 to 10 s** in which commits wait 200 to 400 ms in the store, the disk is about 80% busy and a core or two are idle. Outside them its mean is within 5% of its best on A.
- **Large posts fill the one disk.** In memory the same cores carry all of them.
