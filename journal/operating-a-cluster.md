# Operating a cluster

An operator needs answers most when a node is overloaded or cut off, and must not make either worse. All figures are from one
32-core machine that was busy with other work (load average 35 to 75), with ZGC except in the test.

## Looking at 250,000 processes
Nothing is recorded for the operator's sake on the way of a message. `top` and `tree` walk the process table and read fields
that were there already, resting 1 ms after every 1,024. A rate is the difference of two walks, kept in two primitive arrays.
A restart is rare, so supervisors note it in a table of the last 1,000 children: asking a supervisor of 166,000 for its list
would hold it up. Only this design was built.

One node with 249,742 processes on 4 cores, at 33,333 messages a second for 60 s. For 5 s in every 10, a client asked for `top`
(two kinds), `tree`, `status`, the picture, `whereis`, `get` and `/metrics` without a pause:

| Seconds | Median p99 | Worst p99 | Slowest delivery | Cores |
| --- | --- | --- | --- | --- |
| 18 quiet | 0.39 ms | 0.70 ms | 2.7 ms | 0.30 |
| 24 with questions | 0.41 ms | 1.95 ms | 3.8 ms | 0.47 |

`top` and `tree` took 0.3 s, `top --by messages` 1.3 s, and the rest 2 to 6 ms. It was not measured near capacity.

## Reaching the other nodes
The endpoint is on loopback, so nodes cannot use each other's. Questions cross as a protocol on the cluster's streams, on threads
of their own. A process would have been less code, but needs a free worker. Answers cross as JSON, so that versions may differ.
The port is any free one, written to the data folder: with a fixed default, two nodes on one machine would collide.

The scraper has a token of its own, since the admin token can remove nodes and would otherwise cross the network every 15 s.

## A rolling restart
Each node in turn sends its clients away, gets SIGTERM, and returns with a new field in the middle of every post.

| Run | Deliveries | Lost | Missed, and signalled | Posts refused or unconfirmed | Writes | Time to stop | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The test: all of 4 nodes, 7,500 processes | 126,673 | 0 | 1.2% | 194 of 16,761 | 12,005 | 1.4 s | 79 ms |
| All of 6 nodes, 500,000 processes, full rate | 14.9 million | 0 | 1.5% | 15,007 of 797,364 | 675,099 | 9 to 25 s | 1.1 s |
| Two of 6 nodes, 1.5 million processes, full rate | 10.3 million | 0 | 0.8% | 6,128 of 512,596 | 452,209 | 12 and 24 s | 0.8 s |

The audit found no join, leave or probe write undone. All six at full size is `workloads/rolling-restart.json`, which has
**not been run**. "Lost" has the workload's meaning: neither delivered nor signalled. A moved room starts empty, so its members
are told of a gap and attach again; handing over a process's state would close that gap, and is not built.

Stopping is slow and hurts: the others start 83,000 processes, with their subscriptions, while 166,000 sessions sign in. It was
not profiled. In the second run the restarts came 20 s apart without waiting for `status`, and four messages for one user were
dropped after waiting 10 s for it. Nothing moves back, so a roll leaves the first node fullest and the last one empty.

## Wrong guesses
- SIGTERM allowed 20 s for draining. A full-size node took 24 s to stop, so it is a minute now.
- A certificate near its end was a "problem" in `status`, whose exit code gates a rolling restart: it would have blocked the
  very restarts that renew it. It is a warning.
- `get` took a counter's rows to lie at its place, as a register's do. They lie below it, one for each share.
- The test expected every restarted node to see the new message. The last never does, for it runs nothing.
