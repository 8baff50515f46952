# Sick machines

## The problem
With 3 s a sync, `status` said that all was well. At 10% loss on one node of five, the others' clients had a p99 of 149 ms for 17. A cut between two nodes that outlasted the retention cost a client 80 of 425 posts.
The target is a p99 within twice calm's, from 15 s into each fault of `workloads/sick-machine.json`.

## Telling sick from busy
| | |
| --- | --- |
| Time the pings | Not built: a node without a core answers late too, and moving its work off would starve the next |
| **TCP's own counts**, less the retransmissions that the peer reports as needless | Chosen. Kernels acknowledge however busy their programs are |
| Only those of open streams | Failed. At 0.5 Mbit/s no stream lived long enough, and the node rested after 25 s, as the fault ended |
| **Also of handshakes and of connections as they close**, with the request first on each new stream | It rested after about 7 s |

A disk is timed by a sync of its own, and judged against the others' by their vote. Healthy nodes send nothing.
No node rested in a fault run whose nodes were starved 97% of the time, nor among nine nodes on three cores that lost each other 74 times.

## A cut between two
Moving around it would send one node's clients away for a fault that may be the other's. A detour needs no judgment, and a stream already outlives its connections.
It could open after a second, so that no stream would end. It waits for 8 s, since every check of signals assumes that a cut fires them.

`bin/verify faults` now counts a bridged cut until a node's own record has the other in reach again. The first form of that rule excused every bridged cut by mistake, which `TopicJudgementTest` caught.
`StallingServers` and `CommandsTest` set `detours=false`, so they test what they did. For twenty minutes a replaced node could not hand over, since it served the detours' channel twice; the whole suite caught that.

## Runs
All on six nodes of **one core** each, whose calm seconds had a p99 of 2 to 70 ms. No control that does not rest has run.

One run of `workloads/small/sick-machine.json` passed its audit, with 690 posts missed and signalled, and 357 failed.

| | p99 is back at about calm's after, s | The worst second, s |
| --- | --- | --- |
| 450 ms a sync | 13 | 0.7 |
| 30% loss | **22** | 4.2 |
| 0.25 Mbit/s | **17** | 12 |
| A cut between two | 10 | 8.5 |

Two earlier runs had 5,000 users and 8,000 messages a second on each node, which half filled the cores in calm. The first was before the forwarder, and before handshakes counted.

| | Rests after, s | p99 of the seconds from 15 s on: first run | second |
| --- | --- | --- | --- |
| 450 ms a sync | about 6 | 4.6 to 10 s | 9 to 10 s |
| 30% loss | about 5 | 1 to 3 s | 9 s, then 0.3 to 0.9 s |
| 0.5 Mbit/s | 25; 7 | its clients got nothing | 10 to 19 s |
| A cut between two | | 4 to 67 ms, and so from 11 s on | not run |

**There only the cut meets the target.** Nothing was lost or repeated. Both runs **failed their audit**: each had two sign-ins of over 5 s that began 11 to 14 s after the loss had ended, which are untraced. The first also had 18 signals from users whose moves had timed out.

- **With posts in memory, resting from a slow disk did more harm than the disk.** Deliveries were as in calm until 12,000 clients left within 5 s, which filled every core. With more cores or durable posts the balance may differ. A drain's 30 s were not tried (`Chat.TO_LEAVE_A_SICK_NODE`).
- **A move needs several round trips over the very link that is bad.** The node could instead fall silent for 4 s, so that its entities would start elsewhere as after a death. That was not built: it would lose mailboxes and retained posts because of a judgment.

## At full size
Six nodes of five cores had the load of `workloads/sick-machine.json` and its first three faults, cut to 24, 30 and 30 s. Calm's p99 was about 5 ms. We read every other second, so each time may be 1 s too long. **The whole file, and so the cut between two, has not run at this size.**

| p99 is back at calm's after, s | First run | With the changes below |
| --- | --- | --- |
| 450 ms a sync | 13 | 15 |
| 30% loss | **never**: 1 to 3 s throughout | **16** |
| 2 Mbit/s | 12 | **16**; a later second had 18 ms |
| Audit | **failed**, by [S430](bugs/S430-a-slow-home-holds-up-sign-ins.md) | **failed**: 372 signals took over 5 s |

- **At 30% loss a move takes about 5 s**, and the drain's window of 2,048 let 400 rooms a second go, of 20,000. A rest from a bad link now moves all together. They were gone 7 s after it began.
  That suspended 142,000 subscriptions for some seconds, where the slow way suspended 11,000. In a run with only this fault, four nodes and 12,000 rooms each, nothing was missed and no post failed. No test of the suite covers it.
- **At 2 Mbit/s the node is as good as dead.** Its streams end and its leases lapse before it rests, so its rooms begin new epochs.
  The late signals are [O4](bugs/O4-deadlines-are-missed-on-saturated-cores.md), by the one example and the log: a stream ended by the slowest rule, after 4.5 s, and the node then had 100,000 users to tell at once. The example came 5.9 s after the fault began.

**The checks are strict again.** A slow disk explains no signal and no lost node in the benchmark's audit, and the second run had none. `bin/verify faults` counts a bridged cut again whenever each third node is dead, paused or cut off.
One run with two bridged cuts passed that check, but lost no bridge. It still cannot tell which of several bridges a detour took.

**In the simulator**, `--detours` lets any scenario's nodes route around cuts. 40 fresh seeds each of `stack`, `entity-writes`, `saved` and `topics` passed so. No scenario rests.
**Of `node`, 4 of 40 failed**, from seed 431000. We looked only at 431011: a monitor across a cut did not fire, just after a node had started that could bridge that cut. Its check does not know detours, so that is probably no bug. The other three were not traced.

## Separate machines
`benchmarks/machines/rehearse` ran the events of `thirty.json` and `full-scale.json` in 30 and 120 namespaces, forty times as fast and with a stand-in for each JVM. All were done within their second, and all files were gathered.
Nine real nodes with durable posts went through a cut of a zone, a death and a zone's death. On three cores they lost each other before any fault, and the audit failed, with missed posts, 40 gaps and 29 repeats.
Those are untraced. The example of a repeat had signed in without its position, which the starved streams had probably not carried. So the scripts work, and no rehearsal has passed its audit yet.
