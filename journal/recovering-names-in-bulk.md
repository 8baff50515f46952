# Recovering names in bulk

**The problem.** When a node of 250,000 entities died, the last of them ran again after 4.5 to 4.8 s, of which the lease takes 3. In a lost zone each survivor also has to find the owners of some 300,000 topics.
All of that passes one thread on each node, a name at a time, and began only when the lease had run out.

Two drills show it without the chat, on five nodes. `bin/verify names death --named 250000` times the entities, a fifth of which one node monitors.
`bin/verify names relays --named 100000` has each survivor attach 100,000 relays again and make as many new ones.

## Where the time went
No part stood out. By the profile, summed over the survivors, a lost entity cost 16 µs on the threads of names, and a relay 12.5 µs there and 25 on the workers and the network. The compilers took more than twice as much as the threads of names,
since a fault takes branches that calm never took. So most of this code runs cold.

## What was built
| change | what it gained |
| --- | --- |
| **The silence is used.** After 1.4 s the first seat of each shard lists the silent node's names, and sends each heir one list. The heirs ask the replicas when the lease ends, and claim then | Three scans of every table and a note for each name leave the time after the lease: about 4 of 23 µs an entity, by a profile on 3 cores |
| **Look-ups share their questions**, up to 256 names, and an answer is a byte a name. A relay takes one replica's word, since an owner checks its lease at every attachment. Its result needs no worker | The threads of names took 7.2 to 8.4 s in `relays`, against 10.1, although they now also send the attachments |
| **Claims and searches for topics no longer wait for the workers.** Each window of 4,096 used to pass through the queue of recovery, behind every sign-in | Not measured alone. On 3 cores, with the two above, `relays` at 40,000 took 8.8 s against 11.8, and 0 subscribers were suspended needlessly against 110,408 |
| **What must be done for every hold takes turns** with live tasks (`ShardTasks`), as when a node returns or a group changes | The slowest `whereIs` while a node returned was 74 to 196 ms on each node, against 171 to 330 |
| A signature that repeats is sent once in a petition | Not measured |

The lock is as it was: every claim is still made, judged and counted for one name. So `names.pml` needed no change.
The simulator caught all 26 bugs that are planted in names after the first changes, and the 10 that were tried again on the last. There 60 fresh seeds each of `names`, `resources`, `node` and `topics` passed.

## Results
Three runs each, in turn, on 16 cores of a quiet machine, under a profiler. All passed.

| seconds after the death | `6de6b2c3` | with those changes | target |
| --- | --- | --- | --- |
| `death --named 250000` | 4.54, 4.53, 4.77 | 4.48, 4.24, 4.38 | 3.8 |
| `relays --named 100000` | 7.64, 7.42, 7.85 | 7.88, 6.78, 7.12 | |

Two things were left. A claim waits up to 50 ms for its slowest seat, so one busy node held every heir to 4,096 claims a tick or two. And on the node with the 50,000 monitors, a live look-up waited 1.0 to 1.3 s behind theirs.
Those now have a line of their own, which took that to 0.3 s. Each figure below is one run of `death`, with no profiler. A `whereIs` of a living name was made every 10 ms.

| claims at once | a recovery's look-ups at once | seconds | slowest `whereIs`, s |
| --- | --- | --- | --- |
| 4,096 | 4,096 | 4.49, 4.59 | 0.30, 0.30 |
| 16,384 | 512 | 4.38, 4.43 | 0.63, 0.78 |
| **16,384** | **4,096** | **4.12** | **0.53** |
| 65,536 | 1,024; 4,096 | 4.16, 4.13; 4.07 | 1.13, 0.91; 1.01 |
| 65,536, and wardens that repeat after 1 s | 256 | 4.21 | 1.01 |
| 4,096, with trap limits of 0 | 4,096 | 4.14 | 0.23 |
| 16,384, with trap limits of 0 | 1,024 | 3.83, 3.74 | 0.37, 0.44 |

We chose the bold row. A smaller window of look-ups gained nothing, and on a slow link would let more of them run out of time.
**The target is missed** on a JVM with its defaults, as the drill runs. With the [trap limits](../docs/operations.md) that Tidewire's nodes have, it was met in one run of two. Most nodes also paused for 0.1 to 0.2 s to collect.

## What was not built
- **An heir for each shard.** With 512 shards and 29 survivors, the unluckiest would get about half as much again as the mean. An heir for each name is even, and every node can compute it without knowing who died. Only the lists go by shard.
- **Claims made during the silence,** which the replicas would turn into grants at the lapse. By the profile that would save a survivor 0.3 s in the drill, and 0.15 s for the 33,000 rooms of a lost zone. It needs a second kind of grant and of lease, inside the argument for P3.
- **Relays that send their attachments to the computed heir,** which would have to park them until it has won. The heirs have mostly won by the time a relay has told its subscribers, and then a look-up is one entry in a list.
- **Splitting the thread by shard.** Leases belong to a pair of nodes, so either they or each thread's view of them would multiply. In the chat, names took 5% of a recovery's CPU on nodes of 2 cores.
- **Ending a lease early.** Only a launcher that has reaped the process, or the next start on the same machine, has proof of a death. The first has no way to speak to the cluster. The second must first start a JVM and open its stores, which we expect to use up most of the 3 s; that was not timed. Neither helps after a silent death.
- **A conversation of their own for claims.** It would let the window grow without delaying live look-ups. A live claim would still wait, since all pleas under one lease keep their order.

## Wrong guesses
- We expected the first three changes to reach 3.8 s. They gave 0.25 s.
- An heir first looked up one name of each list to learn of the lapse. That waited for the dead holder to confirm, and would have been 5,000 look-ups a round after the loss of a zone.
- The lists were first sent after 1.9 s, to spare a node that only stalls. `WaitingTest` demands near silence from 1.5 to 2.5 s after a kill, and failed. At 1.4 s a long stall costs one needless list of its names, and a dense node has more time.
- A node with no seat has no lease as a replica, so nobody found it unresponsive, and it was made its own heir.
- We expected cheaper look-ups to end the false `Suspended` of [L3](bugs/L3-a-recovery-takes-longer-than-ten-seconds.md). On that test's slow link, bytes are the limit, and no window helped.
- Asks by name that failed during planned moves looked like a bug in names. Their reason was `MOVED`: the chat's user sent itself a message by its pid, which does not count as work. With `continueWith` none failed in four starved runs, against 110 in six.

## Review

A separate model review read these changes and found no bug. The changed tests are as strict: `CrowdsTest` counts each name of a list as one summons.
`names`, `keeping` and `resources` each passed 120 fresh seeds, from 7350000. It tried nothing on real nodes.

**A separate model review** read N412's fix and its changed test, turning live at the feed's head, and attaches and fetches on the workers. It found no wrong answer, and the test as strict on its deadline. It tried nothing against them, and did not read the later changes to presence and the scheduler.
