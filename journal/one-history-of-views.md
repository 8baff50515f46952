# One history of views, when any disk may be old

## The problem

Names and state are only as safe as the view that they share. The Raft libraries that we tried all assume that a voter's disk
is current: with one empty and one stale voter, three of four lost acknowledged writes. MicroRaft, which alone replays in a
simulator, also overwrote committed entries when voters changed. And an old disk cannot be told from a current one.

## What we chose

**Raft keeps nothing on disk.** A voter is one start of a node, so it can never forget a vote. The voters of an *epoch* are
fixed and odd in number; the leader changes them by committing a view that seals the epoch. That avoids two of MicroRaft's three
defects with the stock jar. Sealing every 256 entries also spares us snapshots. We wrote no log store at all.

**A view is used only once a majority of voters have it on disk.** Committed is not enough, since the log is in memory.

**Founding and restarting are one protocol**, shaped like a round of Paxos among *all* voters of the newest view found: promise
to stop voting, then save the proposal. Because it is unanimous and addressed to incarnations, it needs no ballots, and no
promise has to be saved. It is safe whenever it runs, so deciding *when* is only a matter of progress.

Rejected on reasoning, and not built:

| Option | Why not |
| --- | --- |
| A durable Raft log, and a patched MicroRaft | It still trusts the disk, so it would need all of the above as well |
| Restart with a majority of the voters | That majority may be the two that lost their disks and one that lagged. See the planted bugs |
| Restart with the voters alone | A disk from when the cluster was one node makes that node "every voter". So most members, and as many nodes as most seeds, must be there too |
| Take a removed node back as it is | Others have cleared its presence. It stops, and a new start joins |
| The leader's own streams decide who is silent | One bad link would remove a healthy node. Reports are relayed, and silence counts only while most members are heard |

View numbers leap at a restart (by 1,000 at first; now [to the time of day](replacing-a-machine.md#fencing-tokens)). Safety does not rest on that; it keeps numbers unique even when more disks are lost than we allow for.

## What the simulator found

The first 3,200 seeds passed, which proved little: the delicate moments last milliseconds, and random faults seldom hit them. So
faults are also timed by writes to disk and by new views. `experiments/membership-mutants/run` plants one bug at a time, with the leap removed
(some rows are from before the scenario was last sharpened):

| Planted bug | Failing seeds |
| --- | --- |
| None | 0 of 2,000 |
| Use a view before the disks have it | 10 of 93 (8 of 2,000 before faults were timed by views) |
| Accept a proposal without saving it | 5 of 2,000 (0 before that) |
| Restart with a bare majority of voters | 3 of 2,000 |
| Vote on after a promise | 1 of 2,000 |
| Admit a node on a stale report | 10 of 487 |
| Commit a change to a stale base | 11 of 72 |
| Use the view from the disk; step before settling; swap a seat in one step | most |
| Promise despite knowing a newer view | **0 of 2,000**: a voter checks again before it accepts, and gossip usually arrives first |
| Leave out the fix for MicroRaft's pre-vote defect | **0 of 2,000**: it showed once in 4,000 runs when it was found. A scripted election (`ElectionTest`) now fails without the fix |

It has found no breach of safety in the real code. All the real bugs were waits that never ended:

- **Only the first voter could call a restart.** After a view that was committed but never used, or two rival foundings, nodes disagreed
  on who that was, and each waited for the other: 4 seeds of 25,000. Now any voter calls, 3 s after the one before it.
- **Most nodes restart at new addresses**, as containers do. Each had to wait until its old self counted as silent, and silence
  does not count while most members are missing. Now members are counted by name.
- **All nodes restart at new addresses.** The one that was to call knew only the seeds. Now it asks around.

The last two were found by rereading, because simulated machines never moved; they do now. Real nodes found one more: declaring a
node down within 3 s of its death was refused with "it is running", since its stream was still open.
And once shared state reported when it had settled, a node cut off in the cluster's first second was never removed: the other homes
were waiting to compare copies with it. Founders no longer compare, since there is nothing older than view 1.

After those fixes, 28,000 seeds of 3 to 9 nodes passed (`--seed 100000`), with 485,000 views and 74,000 restarts of the cluster.

One gap is known, and has not been seen. With more nodes than were expected, two rival founders and a cut, a node can be left
with a view 1 that failed. If all nodes then crash in the quarter of a second before view 2, the restart may build on that one.

## What grows

`experiments/membership-growth` runs the real protocol over streams that never fail and cost nothing, with 512 shards and 3 s to settle
a view. Times are simulated; messages are counted both ways; one run each.

| Nodes | 12 | 120 | 1,000 |
| --- | --- | --- | --- |
| Founding, balanced | 1.75 s | 1.75 s | 1.75 s |
| All but 3 join at once | 1.0 s | 1.25 s | 1.25 s |
| ... and have their share | 34 s | 40 s | 40 s |
| All restart | 2.5 s | 2.75 s | 2.75 s |
| Calm, median node | 15 messages/s | 14 | 14 |
| Calm, the leader | 45 messages/s, 6 KB/s | 265, 36 KB/s | 2,000, 280 KB/s |
| A whole view | 12 KB | 16 KB | 47 KB |
| Busiest node while all restart | 0.15 MB/s | 1.4 MB/s | 34 MB/s |

Only the voters' load and the size of a view grow, both linearly. The first part of membership to hurt would be the burst of whole
views that one node sends at a restart, which is quadratic. But the mesh under it gives out sooner: 1,000 nodes means 999 TLS handshakes
each at start, and 4,000 pings a second each for ever. We did not run 1,000 nodes with real streams. At 120 nodes the full simulator passed 6 seeds.
