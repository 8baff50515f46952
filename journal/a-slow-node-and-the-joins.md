# A slow node and the joins, and the chat's layout

**The problem.** On thirty machines a join or a leave took 430 ms typically and 2.4 s at p99, and some went unconfirmed in calm. The sessions' set-up left half of the cores idle. The first guess was the number of rounds. The nodes' queues and logs of that run showed something else.

## What the queues showed

| | 24 ordinary nodes | The 6 slowest |
| --- | --- | --- |
| A read of a record, on average | 55 to 140 ms | 140 to 375 ms |
| Joins that wait in line at the node's clerks | 0 to 30 | 13 to 362 |
| Presence that waits at the store, in the set-up | Mostly under 10,000 entries | 38,000 to 68,000 |

Those are averages of queue lengths, and a read's time is the open reads over their rate. Of 460 logged changes without an answer, 304 waited for six of the 64 clerks. All thirty nodes warned that a change had waited 2 s for a lease. So the tail came from a few nodes, and three things spread it to everybody's users.

| Change | What it removes | By itself |
| --- | --- | --- |
| Clerks leave a node whose reads take three times another's ([W2060](bugs/W2060-a-slow-node-holds-up-everybodys-joins.md)) | Four slow rounds of a change, and the slowest clerk of a crowd | Shown only in a test |
| The least window of joins grows with the cluster (W2060) | A slow node let in 12 joins at once, fewer than its ordinary flow | In virtual time, all of 600 joins are done behind lists that take 1 s. Before, some were refused |
| An end waits only for nodes that hold its user ([W2061](bugs/W2061-an-end-waits-for-nodes-it-does-not-concern.md)) | The slowest node's lag, from every leave | Shown only in a test |
| A change is announced to its clerk, which gets the promise and saves the note while the session reads the room's head | One or two rounds | With the next row: 55.6 to 53.5 ms at p50, and 95 to 87 at p99, on six local nodes. One run each, beside a change of the log, and so no proof of a gain |
| A revocation is not recounted if no term has ended since it began (`leases.pml`) | One round of a leave, and about half of the revocations' messages | Counted |

An announced pass is an ordinary one that pauses before its commit, so it needs no new rule. If the change never comes, the record is committed as it was after 2 s.

The last run before these changes and the first with them differ in much else, and in their hosts:

| Thirty machines, in calm | Before | After |
| --- | --- | --- |
| A post, p50 and p99 | 54 and 1,470 ms | 44 and 295 ms |
| A join or a leave | 332 and 2,740 ms | 200 and 938 ms |
| Logged changes without an answer | 190 | 38, all in one node's starved seconds |
| Warnings that a change waits for a lease | 28 | 0 |
| The set-up's memberships | 56 s | 51 s |
| Presence at the end of the run | Wrong | Right |

**A clerk does not get off a node that is starved outright.** In that run one node asked for ten moves in 7 s, and its two clerks seem to have left only as it recovered. By reading, a move holds a clerk's mail back for a second at most, and there a change took longer, so the work never ended. A clerk that refused new work while it leaves would get away, at the price of refusals. That was not built. In the set-up no clerk moved, and the longest queues were at the slowest homes of the lists, with up to 91,000 entries.

**Checked by** 9,000 seeds of `ClerkScenarioTest`, a third with announcements, and 170 fresh seeds of `SimulatedMembershipsTest` on four to seven nodes. Those had announcements and kills of wardens added for the run. The first such search failed at its 21st seed, since the wardens' supervisor allowed one restart in 5 s. It now allows five in a minute.

## Where a change's time goes

Medians of one local node, with timers at each step, in a run where a post took 8 to 15 ms:

| Step | ms |
| --- | --- |
| The room's head, with the permission | 5 to 12 |
| The promise, the note and the commit | 9, 8 and 7 |
| The spread | 10 |
| Entering the user in the list | 27 |
| Taking it out, which first asks the homes | 52 |

**The list is the longest step.** While presence flows, each job of a store waits up to 20 ms to share a sync, and a write needs all three homes. Half of the benchmark's joins are also stale at first, since another session of the user has left the room. That costs three more rounds.

## Not built

| Option | Why not |
| --- | --- |
| Let a removal's question pass the waiting writes | It spares 20 ms of 430, costs turns of the store, and a home would more often answer without a write that it has been sent |
| Write the list beside the commit | After a failed commit no record names the room, so a successor could not mend the list |
| Answer before the list is written | A list that is read after `done` must have the change |
| Let the answer to the announcement vouch for the base of a later join | It spares those three rounds, but only if the clerk's lease stands in for its save. The clerk's scenarios have no leases, and could not check it |

## The set-up's sessions

They are two phases of about 20 s each, for 660,000 sessions a node.

1. **Sign-ins** go at 35,000 a second. The window is the benchmark's own, which lets 20,000 clients wait. No queue of the chat was at its bound.
2. **Presence** goes at 38,000 a second. Every node's window of 2,048 is full, but those entries all stand at five or six slow homes, whose one store thread is the limit. A larger window would only lengthen their queues.

So this is not what holds back a zone's recovery, whose sign-ins do not wait for presence. There presence had a window of its own, which is [S2063](bugs/S2063-a-crowds-presence-takes-minutes.md).

**Shared state's 0.21 cores stay.** Its profile has no step above 0.03 cores. After the zone a third of its thread searched all shards for each confirmation of a hand-over; now only the confirmed shards are looked at. That was not measured again. To reach 0.08, sessions that nobody watches would have to write no presence, which [was weighed before](presence-on-a-beat.md).

## The layout

`chat` had 68 classes, of which 41 formed one cycle, mostly through `Chat`. Its public types must keep their package, and `Chat` builds the parts that use them. So the parts are packages below it, and `ArchitectureTest` counts `Chat`, `Backend` and `Erasures` as a layer of their own. No part calls them, and the parts form no cycle. They still name `Chat`'s constant limits, which the compiler copies. Classes inside `session` and inside `forwarder` still refer to each other.

A sealed type cannot span packages, so a session's own messages implement one open interface. A message that the session forgets to handle is now found by a test, and no longer by the compiler.

**The chat has more lines than at `b09d7e51`,** also without its new features:

| Lines, and those with code | `b09d7e51` | Now |
| --- | --- | --- |
| Memberships: records, clerks, copies, cursors and lists | 4,710 and 3,212 | 5,458 and 3,590 |
| Leases | 847 and 540 | 1,902 and 1,275 |
| Sessions, forwarders and presence | 2,701 and 1,849 | 2,914 and 1,977 |
| Rooms | 91 and 54 | 193 and 127 |
| Public types and assembly, with the new features' entries | 1,120 and 553 | 1,548 and 713 |
| **Together** | **9,469 and 6,208** | **12,015 and 7,682** |
| The conversion, and the new features' own files | 40 and 25 | 3,800 and 2,519 |

A search for repeated lines found none but constructors. The design's 1,500 new lines left out what thirty machines then demanded: leases that name their users, turns for crowds of joins and of reads, and a third copy for a group of three.
