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
All on six nodes of **one core** each, whose calm seconds had a p99 of 2 to 70 ms. **The full size has not run, and neither has a control that does not rest.**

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

## Separate machines
`benchmarks/machines/rehearse` ran the events of `thirty.json` and `full-scale.json` in 30 and 120 namespaces, forty times as fast and with a stand-in for each JVM. All were done within their second, and all files were gathered.
Nine real nodes with durable posts went through a cut of a zone, a death and a zone's death. On three cores they lost each other before any fault, and the audit failed, with missed posts, 40 gaps and 29 repeats.
Those are untraced. The example of a repeat had signed in without its position, which the starved streams had probably not carried. So the scripts work, and no rehearsal has passed its audit yet.
