# One record for each user

**The problem.** A user's rooms were a shared map, its past stays a shared set, and its unfinished changes the notes of an entity. No read of those three was sure to be whole, so a session guessed what a returning client had missed, from replicas, notes, revocations and times of day. Each wrong guess got a cure of its own, and that code doubled within a few days. Then it failed in four ways:

- One clock that was 3 s off hid a stay from a returning client, with no gap.
- On thirty machines 409 deliveries were skipped after an unconfirmed leave, and 17,000 gaps were false.
- Its searches for missed stays overwhelmed that cluster at half the load, and took a fifth of a recovery.
- Six bugs stayed open: W351, W691, W1012, W1015, W1040 and W1162.

## The options

| Option | What stands against it |
| --- | --- |
| Keep the shared state, read it once for each user, and tell a gap wherever a stay is in doubt | It is right, but with a zone lost every read is in doubt, so every returning client gets gaps |
| Make each user an entity with saved state | A sign-in would start an entity or read its log, and a crowd of joins starts one for each user. That was [W351](bugs/W351-a-crowd-of-joins-collapses.md) |
| **One fenced, versioned record for each user, written by a few entities in batches** | A change rewrites the whole record, and every node hears of every change |

Only the last was built. [Two exhaustive models](../experiments/stays-models/README.md) came first, and catch 24 planted mistakes.

## The rules

A record (`Stays`) has a version, the open stays, the last 1,000 ended ones, and for each room the version at which it was last *touched*. A request brings a *base*, and is *stale* if it would alter a membership that was touched after that. Its sender then shows that it still waits, reads the room's head again, and repeats it. So a request that was given up undoes no later one, and the writer never waits for a sender. A change that alters nothing touches its room too, since otherwise an older opposite one could follow it.

Rooms that the user is not in keep their version as a *mark*. A dropped mark raises the `floor`, which stands for all rooms without one. That makes some requests stale needlessly, and none fresh wrongly. The marks of removals are kept apart, so that no number of leaves pushes one out.

A `Clerk` takes each change through a promise, a save of its note, a commit, and then the spread and the room's list. A sign-in reads a majority of the record's replicas, and a client brings a cursor: the version up to which it has been told of every end.

## What the building changed

| The design said | What was built, and why |
| --- | --- |
| One clerk for each of 512 shards | There are 64. At 29,000 joins a second, 512 clerks would each get one join in 18 ms, so no batch would form. That is arithmetic; 512 were not run |
| A clerk works in batches that wait for all their users | Each user goes at its own pace, and all that reach a step during one turn of the mailbox share its save or its write. A record without a majority would otherwise hold its batch up for 5 s |
| In a group of three, `done` means two disks | It means three. A commit that has reached only two writes its revisions to shared state as *spares*, where a stand-in takes the third copy. The first pass in a new era replays them, and a sweep drops them. The room's list could not serve: it has no versions, so after a loss nobody could tell whether it or the record is older. The whole record could not either, since it may exceed a write's 1 MiB |
| A revocation carries a node's whole batch | It carries the revisions whose shards have the same seats, and that have come while the last such batch was under way. Batches of a millisecond [collapsed](bugs/W1201-spreading-feeds-itself.md). That leaves the modelled protocol of the leases as it was. A grant carries at most 4,096, and does not hold until the lessee has all that are confirmed |
| Clerks run for good | One stops after 5 idle seconds, so in a quiet cluster a death stalls no change |
| `time` in `signed_in` carries the version | It stays a time of day, and a client without a cursor is served as one that sent no `since` |

With fewer than three nodes in reach a clerk refuses a change at once. It could commit it on two disks, but could never write its list, and so never answer.

## The checks

`ClerkScenarioTest` runs the real clerk in virtual time, among stand-ins that keep only their contracts. It adds what the models leave out: five seats, several users and rooms, overlapping passes, a join's early answer, dropped marks, spares, progress, and a clerk that is replaced after any step, with or without dying. The patches `verify/planted/stays-*` hold the models' mistakes and some of the code's own. Most fall within 40 seeds. A promise after the note takes about 200, so the test runs 400. The scenario misses a dropped mark that raises no floor, and a list's failed write that is repeated after a later one, so each of those has a story of its own.

`SimulatedMembershipsTest` runs clerks and leases on the real log, names and shared state, through random faults and a change of the view. Neither simulation found a mistake in the clerk. A test of the largest record did: 10,000 of the longest names took 4.4 MB, and the refused commit would have crashed a clerk that other users share. The names of a user's rooms are now bounded too.

## A crowd of joins

60,000 users join one room on three nodes of two cores (`experiments/crowd-of-joins/large.json`). Each row is one run.

| | The crowd is in after | The set-up takes |
| --- | --- | --- |
| `b09d7e51`, durable posts, a quiet machine | 21.0 s | 20.0 s |
| The first clerks, posts in memory, a busy machine and a profiler | 24.3 s | 38.1 s |
| Now, durable posts, a quiet machine | 5.4 s | 28.4 s |

The first clerks gained nothing, and their profile was flat. A timer around each step showed why: promises, saves and commits took 6 ms, and the room's list 2 s. Joins left that queue one by one, so they came back one by one, and no batch formed anywhere. A clerk now has one write open for each room, and those who come meanwhile share the next. The same timers showed that each first join read its spares, since a new record has no era. Those two cures and the log's own were not timed apart.

That is 1,850 joins a core and second, where the design had reckoned with 4,800. The first sweep of spares listed keys by prefix, which scans every key of every node and took 11% of a large cluster's CPU while it ran. Spares now lie under 64 fixed keys.

## What it costs

- The chat's code has not shrunk: its packages have about 9,900 lines against 9,500, of which 700 convert old folders.
- `preload` is slower, since it takes the path of a join.
- A change rewrites its record, which is about 500 KB for 10,000 rooms.
- Each revision reached every node from each of its shard's seats, until [nodes named the users that they hold](leases-for-holders.md).
- A clerk's death stalls the changes of all its users until its lease has run out, where a user's entity used to start beside its caller.
