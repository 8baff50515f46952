# Repair beside a recovery

**Problem.** When the 30 s cut of `workloads/partition.json` heals, replicas must agree within 3 s. At the same moment 1.2 million subscriptions attach again and replay, on cores that calm fills to 3.2 of 4.
Replicas took 3.5 to 4.2 s, and the run failed its audit.

## What the trace showed
We timed each stage of each pull. A node of the smaller side lacks about 43,000 rows, or 3.2 MB, and fetched them in five or six rounds. The store took under 0.3 s of each. Waiting for the answer took 0.3 to 1.1 s.

A lane may have under way what it got acknowledged in the last 250 ms, and at least 32 KB. A peer that is behind therefore serves lanes in proportion to their windows. In a heal the live lane's is 300 to 600 KB, and repair's was 128 KB at most, which it shared with replay.

## Options
Each is one run on 32 cores. Times are from the heal. The report's `recovery_s` is 30 s more, since it counts from the cut.

| | Replicas agree, s | All live, s | Audit | The host kept the cores waiting for, s |
| --- | --- | --- | --- | --- |
| `9cbbb447`, where look-ups wait for repair; with a profiler | 3.5 | 6.7 | fails P4 | 3 |
| A lane of repair's own, and look-ups do not wait; with a profiler | 3.8 | 5.8 | fails P4 | 1 |
| Besides: its window is at least the live lane's, each pull may fill a turn of the store, and a small cluster redials every 200 ms | **2.1** | 8.2 | passes | **322** |
| The same with `--durable` and a profiler | **4.2** | 10.0 | fails P4, and has one gap | **242** |

**Wrong guess: a lane would be the cure.** By itself it gained nothing, since its window stayed small.
With the other three changes, the first round brought 2.75 of the 3.0 MB and ended within a second. They were not measured apart. The redial saves 0.15 s on average, by arithmetic.
The last two runs were on a starved host, where calm's writes took three to four times as long. So their times until all are live say nothing about the change.

With `--durable` a turn of the store took 0.4 to 0.6 s there, at under a third of a core. One round brought nothing, because a home on the same side had taken its 128 shards. So pulls from the far side now come first, and wait for none from the near side. What that gains was not measured.

| Not built | Why not |
| --- | --- |
| Repair on the live lane | 2 MB there would end a slow link's stream at each heal |
| A window that follows all lanes together | On a narrow link it would feed on itself, and starve the live lane |
| A fixed window of 128 KB | That is half a second in front of each ping at 2 Mbit/s |
| Hold back all recovery while repair runs | It leaves cores idle, and the stall of look-ups had already cost 0.9 s |

**Cost.** While live traffic fills a link, repair may now take as much of it. Each ping has eight bytes more.

## The time until all are live
The target of 4 s is missed. On a quiet host the larger side is back after 2.5 s. The smaller has lost the majority of five names in seven, and takes about 6 s at 3.7 of 4 cores.
Its first 5 s are 18 core-seconds with no hot spot: the collector 2.0, relays 1.6, processes 1.3, the scheduler 1.3, the compiler 1.05, the store 0.85, names' locks 0.8 and the chat 0.8.
Workers get only 1.7 cores of the four. Of calm's 3.2 cores, 0.5 are the sockets, 0.55 waking and parking the protocols' threads, 0.55 shared state and 0.4 the logs.

## Review
A separate model review read these changes and found no bug; it ran nothing against them. The changed tests are as strict, and both audits are stricter.
One doubt was not tried: TCP releases a whole window at once after a loss, so a slow and lossy link may pass for an idle one, and have its windows doubled.
