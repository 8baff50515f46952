# Scheduling the main job

**Problem.** `steady` passed a p99 of 10 ms with a third of each node's CPU unused. The best seconds were at 3 ms, and stalls made
the rest. And in `shapes/hot-room`, small rooms waited 20 ms behind one of 100,000 members.

## How we measured
Two nodes of 4 cores, on virtual machines whose speed drifted by 60% within an hour. Runs in turn were useless there, so we ran
**old and new at once**, one on each node of the same cluster, swapped them, and took the mean ratio of their CPU. Ratios repeat to
about 4%, so the smaller ones below are hints. Latencies are single runs.

## Kept
| | Why | Effect |
| --- | --- | --- |
| **A letter for an idle process rides in the run queue** (`Handover`) | Each letter stored in an old mailbox left a card for the collector to scan | At 2 M messages a node a second: p99 7.1 to 3.6 ms, 2.3 to 2.05 cores |
| The collector cleans every card at once, and promotes early | Only calls still leave cards, so it can keep up | Pauses 8 to 3 ms. At 2.8 M: p99 34 and 12 ms to 5.7 and 4.7 |
| Cancelling an alarm takes no lock; each watched remote process has its own | A worker that meets a held lock loses its thread's place. That happened 330 times a second, 98% on these two | 0.97 of the CPU |
| **Workers take outside work a dozen tasks at a time** (`Arrivals`) | They took all, and the others stole: messages went cold in long queues and changed cores | 0.93 at saturation; in overload 2.9 M pass instead of 2.6-2.8 |
| **A huge fan-out wakes its receivers behind other work** (`FanOut`) | See below | The small rooms' p99 12.2 to 6.5 ms; the hot room's 26 to 21 |

The first needed two tricks, since any reference stored in a process makes a card. A busy mailbox points at itself, which the
collector ignores. And a process notes who runs it by a number.

For the fan-out, a second queue of lower priority would not have done: a quarter of all users are in the hot room, and their other
mail would have waited there too. Pacing the sender would have needed a queue for each sender on the receiving node, to keep order.
So every receiver gets the letter at once, but only dozes, and any other mail wakes it.

## Lost
| | CPU, against the code without it | |
| --- | --- | --- |
| [A virtual thread for each wake-up](../experiments/scheduling) | 2.7 at 600,000 a second, where it is already overloaded | |
| Three workers on four cores, to leave one for the network | p99 34-53 ms against 12-34 | |
| A young generation of 128 MB, to stay in the cache | 1.07 | |
| Padding each worker's fields against false sharing | 1.02 | Not kept as a patch |
| [Reading each process's state ahead, three references deep](../experiments/overlapping-cache-misses) | 0.94, twice | Every behaviour would need a method for it |
| [Ordering fields so that the collector puts a process's state beside it](../experiments/overlapping-cache-misses) | 0.965, 0.95 | It puts a field in the wrong class, and rests on G1's order of copying |

## Wrong guesses
- Reading ahead was to save a fifth, by overlapping cache misses. The time merely moved to the loop that reads. We suspect the
  virtual machine's page walks, but had no hardware counters to show it.
- **The two-node world flattered us.** On the real `steady`, three runs in turn at 1.5 M, all this together took p99 from 4.3-5.5 ms
  to 3.7-4.3 and p99.9 from 15-18 to 9, but left the CPU where it was: 2.3-2.4 cores against 2.3-2.5. That world has a post for
  every 11 messages, and the work above is mostly on the other messages. A post costs about 10 µs, in some seventy cache
  misses between the generator, the call, the look-up of the room, the wire and the answer. No one of them is worth 3%.
