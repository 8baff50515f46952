# Keeping leases under a backlog

A node that was short of CPU [lost its names](faults-at-full-size.md), and their revival made work for all the others. Renewals had a lane of their own
on the network, but not on the thread: they waited in one queue with every batch, timer and retry. Some single steps were long too. A cut ended
half of a node's holders in one step, and a heal claimed 200,000 grants in another.

## A thread, or a place at the front
A thread for leases alone would have had to share their times, the view and the ends of streams with the other, and that is where two holders
would come from. We did not build it. Instead all other work goes through an `Agenda`, which has at most one step of about 1 ms in the thread's queue.
It is inside the protocol, so the simulator runs it. What concerns every hold is a task for each shard. A hold that has lapsed is marked at once, and its
process, which can no longer act, is ended in its turn. Look-ups and revivals are asked again anyway, so they are shed when 32,768 wait for one node.

## Less work
| | before | after |
| --- | --- | --- |
| a claim | a question and an answer for each seat | a few bytes of one petition for each seat; the replica makes no string |
| a look-up that finds the holder | 12 notes | 4: one replica is asked, and the rest only if that fails or takes 50 to 100 ms |
| the ledger after a revival | three reads a name | one |
| registrations a second, in turn on 12 cores | 229,000; 183,000 | 311,000; 283,000 |
| the same at the end, and Erlang's `global` in turn | | 293,000; 266,000; 287,000 against 909; 906; 803 |
| the thread's share of a node's CPU in the 6 s after the heal of `partition` | 8.4% | 7.0%, of which claims are now about a tenth |

The last row is less than we had hoped for. What remains is look-ups, spread evenly over a dozen maps and futures.

## On one core a node
There the calm load alone takes the whole core. One run each, with only this module exchanged:

| | before | after |
| --- | --- | --- |
| `node-death`: recovery | 25.7 s | 19.0 s |
| deliveries 22 s after the death, of about 125,000 a second | 40,000 | 126,000 |
| `partition` | not recovered when the run ended | the same |

All four failed their audits; both deaths because a stream had ended during set-up. So this helps, and does not make up for a lack of cores.

Both runs of `partition` also had some 30 posts that were never delivered or signalled. We suspected an idle room that had lost its name and was never
ended. A log of every spawn and burial showed that neither rooms nor users had moved. A starved supervisor had killed sessions for starting late, after they had
signed in. The gateway then closes the socket, but the benchmark's client only connected again and recorded nothing. With that mended, the same code had
481 such sessions and no loss.

## A joiner need not wait
Every start used to grant nothing for 3 s, and so got no seat. But one that has no seat in its first view can be treated as a new node, if
holders count a seat for one start only and not by its name. Without that `LockStoriesTest` gets two holders. `keys_to_joiner_s` fell from 4.1 to 0.5 and 0.8.

## Heap
By the histogram a named process costs its node about 230 bytes, each route to it 130, and each of five replicas 27 beside the text. A table of residents
without entry objects would save 8 bytes a Tidewire process, and let chosen ids that collide make it slow. We left it.

## A story that passed by luck
The simulated story of a node that is ten seconds behind failed when an unrelated change drew one more random number. On the code before that change
it lost the name with 25 seeds of 60; its one seed had been lucky. It stood for slow work by pausing the whole node for 100 ms in every step, and
between two pauses the network's thread ran only if it won a race of microseconds, so it could stand still for a second at a time. We first blamed the 100 ms that
a renewal may wait to share a packet, but sending each at once changed nothing: 84 of 200 against 80. The pauses stay, and the network's thread now gets one
turn between them. So the story runs 40 seeds; 400 lost no name, and all 40 lose it if renewals wait in the agenda.
