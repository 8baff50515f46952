# Pacing a drain

## The problem
A scaled-down rolling restart [had become worse](checking-the-redesigns.md#what-the-main-job-lost) than at `54a85b3e`: 232 to 601 posts refused for 35, and 7.7 to 9.8 s of recovery for 4.3.
The suspects were the successor's round trips, the horizon's views and the wait for outboxes. The timelines showed none of them.

The clients' ledgers were counted by second, node and cause, beside samples of the draining node's threads. Four nodes with two cores each had 5,000 users and 8,000 messages a second each, and two were drained in turn.

- In both versions all the suspensions fell into the four seconds in which the second node's entities moved.
- A drain kept 2,048 moves in flight, and these cores do about 2,000 a second. So each step of a move stood in a queue of about a second, in the lane that posts use too. Sessions ran out of their 2 s of grace.
- Each move in flight is looked up every 40 ms, so a longer queue also made more work.
- What was new is that the queue is noticed. The door refused 57 posts as `OVERLOADED`, where there were none before, and that is all of the rise in refusals. The readers' deadline added 801 `TIMEOUT`s, of a rise of 916 suspensions.

Both did what they should. The queue was the fault.

## The options
One run each, on cores that ran nothing else.

| | Refused | Suspensions | p99, ms | Slowest, ms | Sign-in p99, ms | Recovery, s | The moves took, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `54a85b3e` | 48 | 3,742 | 428 | 3,785 | 2,114 | 4.7 | about 4 |
| `d8134bce` | 95 | 4,658 | 463 | 3,719 | 1,794 | 4.9 | about 4 |
| Always 128 at once | 0 | 0 | 91 | 2,392 | 1,458 | nothing broke | about 7 |
| **64 to 2,048, by how long moves take** | 0 | 0 | 69 | 387 | 212 | nothing broke | about 5 |

A fixed number is wrong for some machine or distance: 128 in 40 ms would cap every drain at 3,200 a second. It is `DrainWindow` with both bounds set to 128.
The window grows by one with each move that took at most 60 ms longer than its kind's quickest, and shrinks by one with each other.

**The cost.** A drain now gives way to other work, and under overload it would crawl, while a node has a minute after SIGTERM. So the window also grows whenever the drain is behind a schedule of 30 s, and is then what it was before.
That was added after the runs above.

## At full size
One run each. Nothing was lost in any. Neither the old pace nor `54a85b3e` was run at this size.

| Workload | Cores | Audit | Refused | Failed | p99, ms | Recovery, s |
| --- | --- | --- | --- | --- | --- | --- |
| `rolling-restart` | 30 | Passed, with no gap | 9,795 | 0 | 161 | 5.6 |
| `shapes/faults-during-moves` | 30 | Passed | 34,505 | 71 | 7,012 | 10.3 |
| `rolling-restart` | 20 | **Failed**: 8 losses of a node that no event explains | 288,349 | 89,763 | 8,716 | 43.7 |
| `shapes/faults-during-moves` | 12 | **Failed**: 9,984 late signals, 28 unexplained gaps, and **one client got posts again** | 587,507 | 553,087 | 17,826 | 47.8 |

With 30 cores each node stopped about 33 s after its drain began. The first four drains interrupted nobody, and the last two did for 5 s.
The failed runs came first, side by side, on a host that kept their cores waiting for 1,857 s. They had fewer than the four cores a node that these workloads need, and the second was 90% busy in calm.
That explains lateness and not a repeat, which is untraced: its ledger was not kept.

Both then ran three times more at `6de6b2c3`'s product code, in turn, on 30 quiet cores. **All six passed**, with nothing lost, repeated or reordered.

| Workload | Refused | Failed | p99, ms | Suspensions | Gaps |
| --- | --- | --- | --- | --- | --- |
| `rolling-restart` | 1,621; 1,661; 551 | 0 | 111; 93; 76 | 319; 0; 3 | 0 |
| `shapes/faults-during-moves` | 33,850; 34,052; 35,050 | 83; 26; 173 | 7,078; 7,012; 7,176 | 892,000 each | 775,000 each |

## A starved heir
A node whose thread runs once a second answers often enough to be chosen, and is too slow to win a name ([O4](bugs/O4-deadlines-are-missed-on-saturated-cores.md)). Only a new node's share used to be taken back, after 2 s.

| In `SlowNewNodeTest`'s drain | Seeds in which a process ran nowhere for over 5 s | The longest, s |
| --- | --- | --- |
| Before | 8 of 100 | 17.2 |
| Take back what a drain sends, too | Not built: it leaves `moveTo` and the orphans of a dead node | |
| A node says that it cannot claim while most of its leases look silent | 1 of 100, and 2 of 100 for a share that is not taken back | 8.0 |
| **After two ticks in a row that are half a second late, it says so and claims nothing** | 0 of 300 | 3.0 |

The third failed where the node's clock ran slow: at 996 ms no lease looked silent, so it won names late and took seconds more to start them. One late tick does not count, since a collection or a pause is over when it is noticed.
Taking back is deleted. Without it the longest waits for a share are 3.0 s (starved) and 3.7 s (slow packets), in 300 seeds each.
**The cost** is that a cluster whose nodes all starve like that starts nothing until one has a tick on time.

## Review
A separate model review read the window, the starved node's rule and N230's fix. The changed tests are as strict or stricter.
It ran the tests that call `moveTo`, and one failed: [N292](bugs/N292-senders-wait-for-a-stalled-heir.md). It also took the diverted `moveTo` for a bug and not a limit: [N290](bugs/N290-a-look-up-diverts-a-move.md).
Two doubts remain, by reading only. Each further round of a drain gets a new 30 s. And a move that starts nothing, as of a process that was given up, can set the quickest time of its kind, so that only the schedule widens the window.
