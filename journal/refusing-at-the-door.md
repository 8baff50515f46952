# Refusing at the door

**Problem.** [L15](bugs/L15-overload-collapses-the-chat.md): a storm of retries. A prototype's door alone needed over 18 s to get over a surge of 5 s.

Unless said otherwise, three nodes of 4 cores were offered 2.1 million messages a second each, three times their capacity. Each figure is from one run, beside other runs. [The manual](past-benchmark-runs.md#overload) has the latest.

## Each step

| Step | carried | p99 of accepted posts |
| --- | --- | --- |
| A door on the workers' queues, at 20 ms, and `retry_after_ms` | 339,000 | 352 ms |
| The benchmark's waiting posts as numbers in arrays | 932,000 | 311 ms |
| No second shedder in the session; a target of 8 ms; a flood closes the door sooner | 988,000 | 184 ms |
| A target of 3 ms; of 1 ms | 955,000; 927,000 | 233; 135 ms |
| The probe also goes to another node and back. 5 ms; 10 ms, both on a host that took a quarter of the time | 258,000; 556,000 | 30; 58 ms |
| **The same at 15 ms** | 977,000 | 74 ms |

**The largest step is the benchmark's, and not the product's.** Its clients share the nodes' cores and heaps. A million waiting posts, each with a timer and a text, made pauses of 150 to 250 ms; now those take 15 to 20.
Real clients keep their posts themselves. How the old product does under the new clients was not measured.

**Wrong guess: the queue is before the workers.** Lowering the target from 20 ms to 1 did little. Times at each hop showed that posts for local rooms took under 30 ms, and a tenth or more of the others over that.
On full cores the network's thread falls behind while the workers' queues are short. With six nodes on five cores the door read under 4 ms while posts took 10 s.

**Wrong guess: a lower target is safer.** At 5 ms a noisy host alone kept the probe late, and the door left half of the cores idle.

## The rule

- **A window for each probe, and not a threshold.** A door that is open while its probe is young admits whatever burst comes in that time. A window bounds that, and never lets the queue run dry.
- **A hiccup is 250 ms or 8,192 requests.** By time alone, forty times the capacity piled up 11 s of work in a model. Time counts only between requests, 5 ms at most, so a pause proves nothing.
- **The quickest peer.** Any other measure lets one sick or dead node close every door.
- **Retry after as long as the overload has lasted.** A queue of reserved times was not built: a cold node admits so little that it would send its clients away for a minute. With this rule a cold start loses no post,
  and after half a minute of overload no client comes back within its 10 s, so calm returns at once. After a surge of 12 s the retries take about 10 s.
- **The gateway answers each request, and then pauses.** Holding a post until the door opens would move the queue into the socket, where it has no bound.

The compiler's low priority matters too. At the usual one a cold start ended after 3 s instead of 9, but one such run had a stream 2 s behind in its warm-up. We left it.

## A busy room

600 members get 10,000 posts a second, which is about twice what the nodes can deliver.

| A topic's probe is through when | deliveries a second | p99 of accepted posts | |
| --- | --- | --- | --- |
| nodes with most subscribers have answered; 4 ms | 7.5 million | about 120 ms | The third node's readers fell 5 s behind |
| and so has each with a fair part, unless it stands still; 2 ms | 4.5 million | 8 ms | The door refused nothing |

The target was then raised to 5 ms, for the same reason as the door's. That room was not run again.

## Three runs of the first door

| workload | carried, a node a second | p99 of accepted posts | calm after | audit |
| --- | --- | --- | --- | --- |
| `shapes/overload` | 977,000; 1,001,000; 1,075,000 | 74; 74; 72 ms | 1; 6; 1 s | passed |
| `shapes/overload-ignored` | 707,000; 712,000; 807,000 | 100; 101; 93 ms | over 15; 14; 14 s | failed |
| `sockets/overload` | 45,000; 43,000; 51,000 | 438; 3,277; 360 ms | 1; 1; 1 s | passed |

## New requests go first

Clients that ignored `retry_after_ms` kept a node refusing for 14 s or more after a surge, which failed the audit. The surge's posts came back for their 10 s, new posts lost the same lottery meanwhile, and those came back in turn.

| Option | |
| --- | --- |
| Refuse a post until its time has come | Not built. It refuses while cores are idle |
| Have clients mark their retries | Not built. These clients would not |
| **A Bloom filter of refused posts, whose window is an eighth of that for new ones** | The audit passed, in one run. It carried 738,000 at a p99 of 139 ms, against 93 to 101 before |

## Usual traffic

[L440](bugs/L440-refusals-outlast-a-shortage.md). We counted each node's answers and timed its probes, second by second. Four nodes of 2 cores had 9,000 posts a second each, and one died.
The quickest probe of every second of the recovery took under 1 ms, the median 1 to 12 ms, and the slowest 47 to 397 ms. One such stall closed the door. Each slow probe then narrowed the window, and only a used one widened it, so it stayed just too narrow: up to 40% of new posts were refused for 8 s.

| Option | |
| --- | --- |
| Judge by the quickest probe of a quarter of a second, as CoDel does | Not built. Under real overload the quickest took a half to a tenth of the median, so accepted posts would miss their 100 ms |
| Ask the scheduler whether a recovery is going on | Not built. A topic's probe waits on other nodes, and a collection is no recovery |
| Save up unused windows | In a model of one queue, 1.5 times the capacity then made waits swing up to 0.9 s |
| Narrow from what was used, and not from the window | No difference in that model |
| **Up to twice the rate of the last calm is usual: late after 500 ms, with a target of 125 ms** | In the model it refuses no new request behind a noisy wait of 40 ms. With a target of 250 ms it refused 3%, since its own queue made probes late |

A quick probe now widens the window whether it was used or not. The calm rate is learned only from quick probes: at first it learned a surge in two slow seconds, and then took it for usual.
The benchmark's posts that wait for a session no longer ask the door, since no real client's could. They had doubled the rate that it saw after a death.

With the first form of this rule, `zone-loss` passed its audit (13.6 s, 25 failed posts). `dense-death` had 11,143 failed posts instead of 71,539, but took 17.3 s on a noisy host and failed. Its probes waited under 6 ms for the workers and up to 395 ms for the network's loop.
It passed once (9.9 s, 7 failed) after attaches and fetches had left that loop, with trial changes to the scheduler too.

**Wrong guess: retries should not raise `retry_after_ms`.** After a surge it then fell to 20 ms, and a node refused 1.4 million retries a second. They also filled the queue up to the 125 ms, so new posts had a p99 of 500 to 660 ms.
So all refusals raise it again, and retries have a window that always aims at 15 ms: at least a quarter of the new requests, and at most a 32nd of their window.

**Not chosen: [the long target whenever all new requests fit](../experiments/admission-targets).** A cold node sheds with a tenth of its cores idle, and this should use them. But it broke two limits of `AdmissionWindowTest` (86 and 53 ms for 30). It never ran on real nodes. An ahead-of-time cache was not tried.

## Through sockets

Since frames are gathered, the gateway's loops do most writes, and the probe did not see their queue. Two nodes of one core were offered 90,000 messages a second each for 10 s, one run each.

| the probe | carried | p99 of accepted posts, from the surge's fifth second |
| --- | --- | --- |
| passes the loops by (this run had also learned the surge as calm) | 67,000 | 900 to 1,600 ms |
| waits for a loop | 51,000 | 390 to 530 ms |

The loops also write the refusals, so the window sat at its narrowest. We count a sixteenth of that wait, which was run only in the table below.

## Large posts

`large-posts` refused with 1.5 of 4 cores idle ([L441](bugs/L441-large-posts-collapse.md)). The network's one loop was 94% busy, two thirds of it in ciphers, copies and system calls. But the larger cause was that a lane counted as congested at 4 MiB, which is 20 to 30 ms of such traffic. Any pause made topics stop their frames, and readers then fetched pages instead.

| two nodes of 4 cores at 600,000, one run each | posts set back | at the end of the run |
| --- | --- | --- |
| before, with the earlier door | 875,000 | still refusing |
| sockets on threads of their own above 128 MiB/s | 939,000 | still refusing |
| a lane holds 125 ms of its traffic, up to 16 MiB | 340,000 | carries all; at most 775,000 deliveries a second while it caught up in the warm-up |
| **both** | 249,000 | carries all; at most 869,000 |

Sockets move only under heavy traffic, so that a calm node hands no packet to another thread. The higher mark lets one flooding sender put 16 MiB ahead of the others on a fast link. That cost was not measured.

## The targets

**One run each, and not three.** Three clusters ran side by side on a host that was short of cores, with counters added. `steady` had a p99 of 15 ms there at 1.2 million, so its capacity was somewhat lower. The door's target was 10 ms where that is said; **the product has 15**.

| target | result | |
| --- | --- | --- |
| 3.6 million offered for 60 s: audit, 90% carried, p99 of 100 ms, calm after 2 s | With 10 ms: passed; 1.18 million; 79 ms; 1 s. With 15 ms, surges of 10 and 12 s had 135 and 108 ms | Met with 10 ms. The p99 is **not shown** with 15 |
| Clients ignore `retry_after_ms`: 70% carried | Audit passed; 709,000, or 59% of 1.2 million. The clients share the nodes' cores, and fell 15 s behind | **Missed** |
| Through sockets, 90,000 offered: p99 of 1 s, calm after 2 s | With 10 ms: audit passed; 56,000; 3.3 s; 5 s. From 19 s into the surge, the seconds that we printed had 360 to 770 ms | **Missed.** The door closes late |
| A cold start at 1.2 million is within capacity after 10 s | No post failed, and none was refused after 10 s, but the p99 was 15 ms. With 10 ms it refused for 17 s | Refusals met; p99 **missed** |
| `shapes/surge` | Passed | Met |
| `shapes/faults-in-a-surge`, on 8 cores | Passed | Met |
| `shapes/every-fault-in-a-surge` | Our time limit ended it before its audit | Not shown |
| `bot-feed` | The same | Not shown |
| `large-posts`, three nodes | 400,000: p99 of 8.0 ms, but 26 posts failed in the cold start, and so did the audit. 600,000: still refusing after 23 s, on 3.6 cores | **Missed** |
| `no-locality` at 1 million | Not run | |

We kept 15 ms for the cold start's sake. A target that tightens as an overload lasts might meet both.

## What was left of the first door

- Through sockets one run in three had a p99 of 3.3 s. The door does not see what waits in the clients' sockets or on the gateway's loops. It was not traced.
  In a later run the p99 rose to 1.4 s before the door closed, and was 270 to 550 ms from ten seconds into the surge.
- `shapes/every-fault-in-a-surge` passed on eight cores and failed twice on five. Once leases were lost at its very end, and rooms were not live again in time. Once nine clients of a killed node got two or so posts again. That was [L210](bugs/L210-a-client-goes-back-to-an-earlier-nodes-positions.md).
- One run of `bot-feed` in five had three posts twice, around its kill. That was [T210](bugs/T210-an-eviction-forgets-a-key.md).
- "A gap to a new epoch has no lost epoch behind it" came only with less than a core a node, and each time beside nodes that lost each other with no fault. So those epochs had probably ended with a lease. The audit counts only planned events.
- On four cores `shapes/every-fault-in-a-surge` failed twice more, with 82 and 507 late signals. Nothing was lost or repeated.
- `dense-death` was not run again.
- [A death had become slower](what-the-redesigns-cost.md), in part because the door shed during a recovery.

**Review.** A separate model review, by reading, found that one quickest round trip for all peers made an idle node shed for good once its only near peer had gone. Each peer now has its own.
A peer that first answers under overload has that queue taken for its distance, until it answers sooner.

**A separate model review** read the trickle rule, the retries' window, T210, W280, L210 and L212, and found no wrong answer. 100 fresh seeds of the scenario `topics`, from 620000, passed. `DoorTest` now asks 50 times as often, which went with the trickle rule.
A retry that has waited as it was told has the same narrow window as one that has not; that was not measured.

**A separate model review** read the rule for usual traffic, the probe through the clients' loops, the sockets that change threads and the change to the benchmark's posters, and found no bug. One new test lost its check that `retryAfter` returns to its least, because refused retries raise it again, on purpose. Four runs of four real nodes with a death passed their audits with the new rule. None moved enough bytes for sockets to change threads.
