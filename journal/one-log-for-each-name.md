# One log for each name

## The problem

A kept process forgot everything when it moved. It could write to shared state, but any three nodes acknowledge such a write, so a successor cannot know what its last run wrote.
The best workaround that was tried gave an acknowledged number twice. Five known wrong answers had the same cause, and an accepted post could be lost with its room's node.

## The options

| | |
| --- | --- |
| Raft for each shard (Ratis, SOFAJRaft) | A leader's death would stall entities on healthy nodes, and [such libraries trust their disks](one-history-of-views.md) |
| BookKeeper | Servers and a metadata store of its own |
| Majority reads of shared state | Its writes are acknowledged by any three nodes, so no majority meets them |
| **The name's holder writes straight to the name's seats** | One round trip and one sync, no leader, and the holder is there already |

None of the first three was built. The last is a Paxos register for each name, the *head*, whose proposer stays for as long as it holds the name.
Safety needs no lease and no clock, so the simulator's main scenario has neither.

1. The winner of a name has a majority promise a ballot, takes the highest head, and commits it again under that ballot. Only then does the process start.
2. A commit goes to three seats, and to the others only if one refuses or is late. It is never reported as failed: the name is given up, and the next opening decides it.
3. Answers count under one *roster*: the group's seats, each with its very start and store. A seat serves only the roster of its newest view.
4. A seat that is new, has restarted or has lost its store votes only once it has merged heads and promises from half of the group, rounded up, counting only voters. Failing that, it merges from all.
5. After a step of a group, every seat merges before the next step.

## Choices on the way

**A switch in the view.** Steps of groups wait for merges, and a restart beside two absent seats stops a merge. A cluster that saves nothing should not get that new wait.
So the first `keepSaved` asks for a view with logs. Before it nothing can be committed, and a seat from before it votes at once. That also spares a founding and an upgrade their first merge.

**The exact roster.** The model lets a seat serve any roster that is not older than one it has seen. Serving only its view's is stricter, needs no state, and costs the few milliseconds by which views differ.

**A pause, not a blocked thread.** After a save the process must take no letter. Wrapping its behaviour with `postpone` would miss signals, timers and requests to stop. Blocking would hold a thread for each save in flight.
So the engine has a `Pause`: the process ends its turn without going idle, and whoever confirms the save schedules it. Moves and stops wait for it with no code of their own.
Callbacks of the save run ahead of the mailbox. Otherwise a busy entity's first reply would wait for the saves of all its backlog.

**Late means later than usual.** A fixed 10 ms would make a busy cluster ask all five seats for everything, two thirds more work when it has least to spare. A round is late after 10 ms and twice the usual time.
A late seat is passed over until it has answered what it had. This was reasoned, and not measured against the fixed time.

**One refusal does not depose a holder.** A few seats may have promised an opening that failed. A commit ends only when too many refuse for it to succeed.

**Rows.** Each name is one row of a second RocksDB, and all that has gathered shares a sync. On one core, before anything was built, rows took 45,000 to 59,000 commits a second, one page a sync 350,000, and a bare segment over a million.
Rows give merging in pages for almost no code. Protocol and store meet only at `Store.submit` and `Entries`, and requests travel in batches, so pages can replace rows when posts need them.

## Four of five after a power cut

This rule was [taken back](no-quorum-shrinks-by-itself.md).

With all seats restarted none votes, and rule 4 waits for all five. A commit was on three disks, so four will do if at most one of them is old.

The first thought was to allow that whenever four have answered. The model refutes it (`excused-without-power-cut`): two nodes come back with empty disks while the third home is merely paused, and an acknowledged commit is gone although only two disks were lost.
So each answer names the seats that its start has never had a stream to. The fifth is excused only if none of the four has heard of it, and after 10 s. A group of three cannot excuse one (`three-excuse-one`), nor a group of five two (`two-excused`).

## A restart beside a dead node

The chat's users now start only while most of their log's seats vote. On real nodes one node was killed, another restarted, and 40 users then tried to sign in.

| Nodes | `54a85b3e` | With logs |
| --- | --- | --- |
| Three | none signed in, since membership cannot admit the restarted node | the same |
| Four, and the dead one is no voter | 40 | 16. The others' shards wait, and `status` names the dead node |

That stays, as a limit. A note may be only on the dead node and the restarted one, and a rollback of that one's folder cannot always be noticed. To go on would let one lost disk undo a leave.
With five seats it takes two absent nodes.

## The model

[`log.pml`](../log/src/test/resources/models/log.pml) has holders without leases that all write at once. `log/src/test/resources/models/run` searches each scenario of its `cases`, and demands that each planted mistake is caught.
It leaves out progress and concurrent merges. The power cut holds in `power-cut` (5.7 million states, with an old or empty disk) and in `the-absent-returns` (28 million, where the fifth comes back with any disk).

The first form of the power cut had the old disk come with a restart of its own. That took 39 million states, and with the absent node's return it did not finish in 109 million. Letting the old disk come with the cut saves a roster.

## The simulator

`logs` runs the protocol on real membership, with any node opening any log at any time. The network's faults seldom delay a message for seconds while its stream stays open, and the 5 s would hide what comes of it. So `Lag` holds back messages and views, and slows the clock.
Most of its 96 names lie still for seconds, since the next commit would write over a loss. `saved` runs entities on whole nodes.

| Planted mistake | First caught by seed, when it was planted |
| --- | --- |
| `promise-ignored`, `one-answer-too-few`, `no-write-back`, `longest-wins`, `restarted-seat-votes`, `two-copies` | 1 |
| `answers-of-two-rosters`, `step-before-settling` | 2 |
| `old-roster-accepted` | 33 |
| `merge-from-any-majority` | 50 |

Four more were not caught by the first 120 seeds, or not tried on them, so tests of their own catch them: `late-commit-overwrites` (which one stream's order rules out) and `merge-without-promises` in `AcceptorTest`, `excused-without-power-cut` and a lost store that votes in `SavedStoriesTest`.
The model's `new-seat-votes` is the same line as `restarted-seat-votes`. `smaller-group-counted` and `write-back-without-block` were planted [with the blocks](blocks-and-pages.md#the-simulator).

- `saved` found a real bug at once: a successor that had waited 5 s for its killed predecessor's save then spun, since a `Wait` opens only once.
- Seed 128 of `logs` lost a value. Two nodes of five were replaced beyond a cut, their side shrank the group to three, loaded an unacknowledged commit there on two disks, and both were then destroyed. That is two disks of three, which the invariant does not cover.
  The scenario now voids its checks when a group shrinks with two disks unrepaired, or when a fifth seat is excused beside two lost disks, and counts such runs.


Fresh seeds were then clean: 1,850 of `logs`, of which 114 went beyond the promise, and 550 of `saved`, with 19. Three runs of `bin/verify faults` on five nodes, with two empty disks, an old disk and a kill of all among their faults, found nothing against 16,000 saves. One of them failed another check, which became N124.
No planted bug was tried on real nodes; `SaveJudgementTest` shows that their check can fail.

## What it costs

The machine was busy with other work throughout, so these are rough.

| | |
| --- | --- |
| `bin/micro saves_per_s`: five nodes on 8 cores together, 1 GB of heap each, 1,000 calls in flight | 40,400, 39,600 and 36,900 saves of 1 KB a second, with a p99 of 112 to 132 ms |
| The same on 3 cores, with 2% of each node's calls going to one entity | 1,600 a second. The JVMs never got warm, and the closed loop queues at that entity, which saves once a round trip. The two causes were not told apart |
| Starting 20,000 new entities, three nodes in one JVM on 3 cores, once warm | 9,400 a second and 293 µs of CPU each, against 17,000 and 202 µs without a saved state. The log's threads take 76 to 106 µs of that |
| The first 10,000 starts after the saves of the first row | 2,200 to 2,900 a second. No stall after a stop could be found in one JVM; cold code is a guess |
| A local round trip, before and after `Pause`, alternately | 187, 196, 188, 186 ns and 187, 185, 181, 208 ns |

So a takeover of 80,000 entities costs the survivors' logs about 7 s of CPU in all. That is arithmetic; no such takeover was run.

## Review

A separate model review read the seats, the merges, the holder, the store and the pause, and found no wrong answer. No earlier test had been loosened.
It noted that a timed wait for a save could outlast its timeout, and that the loss of the folder `logs` alone on three seats gives no warning. It did not try to break the log on real nodes.
