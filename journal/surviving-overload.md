# Surviving overload

**Problem.** Offered more than it could carry, a node did not slow down: it fell over. At 2-2.75 million messages a second on
4 cores (two nodes, one machine), 3 of 4 runs under Shenandoah delivered 0.03-0.9 million a second and lost their names.
The chain, from the logs: every post was admitted until it had waited a second; each of its hops then queued as long; the
queues became the live heap; a full collection took 2.4 s; the leases ran out. The first seconds of a run, before the
compiler has caught up, were enough to start it.

## What we tried, in order
Figures are single runs on shared machines, whose speed varies by a factor of two. Only the large steps mean anything.

| step | offered | delivered | p99 | |
| --- | --- | --- | --- | --- |
| refuse a post that has waited 1 s | 2.75 M | 0.03 M | 9.6 s | names lost |
| once *every* post has been 20 ms late for 0.5 s, refuse the late ones | 2.75 M | 1.8 M | 4.0 s | stays up |
| a turn may work off its backlog for 0.5 ms | 4 M | 2.2 M | 0.25 s | |
| the same on three nodes, slower machine | 1.8 M | collapse in 1 of 6 runs | 0.2-9.9 s | |
| at most 16,384 posts await an answer | 2.2 M | 1.5 M | 0.9 s | crowded machine |
| busy workers even out their queues | 2.2 M | 1.6 M | 0.34 s | same |

The first rule is in the chat's `Admission`, and the limit on open posts has since moved into topics. With them the node stayed up, but in `shapes/surge` the members of the busiest room, at 29,000
posts a second, still overflowed: their 4,096 places last 140 ms. So while a node is strained, each room may post only 2,000 times a second,
after a burst of as many. No session overflowed then. It cost throughput: 4.0-5.0 million deliveries a second, against 4.4-5.6 with the overflows.

`docs/performance.md` has the figures of the whole on a quiet machine.

## Wrong guesses
- **A turn of fixed length is fair.** It is fair to processes, not to messages. With a long run queue a popular room got
  128 deliveries a round while thousands of posts came in, so the room stood seconds behind on a node that was not. Now a
  turn that began with a backlog may go on for half a millisecond; a process that feeds itself still yields after 32.
- **A session can tell that its node is overloaded.** It sees only the queue of the worker that runs it. Workers stole only
  when idle, so under full load one queue stood seconds deep beside a short one, whose timely posts kept the door open. Nor
  can it see a queue in the network. Hence the bound on open posts, which covers the whole round trip.
- **The busiest sessions need a larger mailbox.** But raising it from 4,096 kept a client that had
  stopped reading from being told of its gap in time; a test caught that. Posts are offered instead, and refused past the
  high mark.

## Why the application decides
Only it knows which message is new work and may be refused. The runtime gives it `offer`, `backlog` and short, even queues.
