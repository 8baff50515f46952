# Cheaper joins and sign-ins

**The problem.** Since [forwarders](signing-in-without-a-name.md), a first join starts its user, and each sign-in asks three seats of the log and a home of the user's rooms.
6,000 joins on three cold nodes of one core took 20.6 s instead of 2.9 ([W351](bugs/W351-a-crowd-of-joins-collapses.md)).
**The outcome is modest: a crowd still joins half as fast as before forwarders, and W351 stays open.**

## Where the time goes

The profiles are flat, so we counted instead. By reading the code, for a group of five:

| A first join | Requests to other nodes | Rounds that sync |
| --- | --- | --- |
| While users ran for good | about 35 | 5 |
| With forwarders | about 83 | 9 |
| Now | about 55 | 6 |

In a crowd on nodes of two cores, compilers had 22% of the CPU, workers about a third (with the sockets and the load), the log and state an eighth each, and names 5%.
The cold figure also flatters the old design, whose set-up had compiled the code of claims and users before the first join.

## What was built

**A process with notes stays out of the ledger.** Writing its start and removing it again took a token, four reads and three synced writes. The replicas of its name still have it started again when its node dies.
The ledger only mattered after a restart of all, to finish a noted change. A reminder in the same commit as the notes does that now, within a minute. A start that an earlier version wrote is removed when the process that it revived ends.

**A fencing token takes one round trip.** Each replica counts up by one. If a majority gives the same number, that is above every earlier token and is already stored. Otherwise the highest is written back, as before.

**A seat answers for an unknown name by itself.** A Bloom filter of 8 KB for each shard spares the store's thread, and any sync in front of it. Only the reads at the front of a message are answered so, since answers go back in ranges.
A seat with a slow disk now answers some requests early, so it counts as late by its oldest open request, and no longer by its newest answer.

**A cleared head is completed, and not opened.** With a home away, the other seats lack the head of every user that has saved in the last hour or two, and each such sign-in started its user.
Now the reader repeats the commit of the highest head if that is blank. The model has no such step. It is safe by reduction: a blank head is the last of its ballot, so its own holder could send that very request at any time.

**Subscriptions pass changes that only linger.** A sign-in's read waited up to 4 ms and a sync behind another session's presence.

**Homes count a large set.** A list of members fetched the whole set from three homes to learn its size. `excerpt` fetches the first 1,000, and the homes send a count and a checksum for each further 2,048 rows. Each home still walks all its rows.

That count had a bug: [S490](bugs/S490-an-excerpt-counts-an-element-twice.md).

## Figures

Each is one run on a 32-core EPYC. Those of a column ran side by side, so they slowed each other, and in the last column the host starved them too. The workloads are in [experiments](../experiments/crowd-of-joins).

| | 60,000 joins, 3 nodes of 2 cores | 6,000 cold joins, 3 nodes of 1 core | cores a node: 5 nodes, each with 150 changes and 200 sign-ins a second |
| --- | --- | --- | --- |
| `6de6b2c3`, before forwarders | 12.5 s, and 9,148 posts failed | 6.6 s, and 37 failed | 1.42 |
| Now, but with the ledger | 29.8 s | 35.0 s | 1.67 |
| **Now** | 25.6 s | 29.1 s | 1.62 |
| Now, with no second save and no review (unsafe) | 20.0 s | 15.8 s | |

No post failed in the last three rows. The worst second of the large crowd was 0.3 s, against 10 s before forwarders. The two slowest cold runs failed their audits: a second crowd came at 24 s, and not all got in before the end.
The second row has the reminder as well as the ledger, so it overstates the gain. **Beside `9cbbb447` we could show none:** 22.4 s under a profiler against 22.6, before the homes counted lists. On a shared machine, cold runs of either took anything from 11 to 21 s.

| | `6de6b2c3` | `9cbbb447` | Now | With an AOT cache | With only C1 |
| --- | --- | --- | --- | --- | --- |
| Connects a second, cold | 2,531 | 2,442 | 2,318; 2,379 | 2,985 | 3,247 |
| In the third round | 8,024 | 5,221 | 7,527; 7,452 | 6,754 | 3,040 |

So on this machine cold connects are as they were before forwarders, and far from 10,000. Compilers take a third of a cold node. The cache needs a training run and a class path of jars, and was not adopted.

In `steady` a sign-in's p99 went from 4.3 to 3.6 ms, where the aim is 2. Replay was not worked on. The token, the filter, the completed head, the subscriptions and the count were not timed by themselves, and `stadium` was not run again.
Before these changes its 400,000 joins took 25.9 s.

## What failed

The patches are in [experiments](../experiments/crowd-of-joins).

| Tried | Result |
| --- | --- |
| Refusing a change as soon as its turn would come too late. A crowd is refused together after 1.5 s, and the node then idles until it tries again | 33 s against 20.5, cold and side by side. There were more tries, and more changes began with half of their time gone |
| 1,024 changes a core at once, not 128 | 27.8 s against 22.4, and 25,855 posts failed |
| Waking each protocol's thread at most once a millisecond | 23.0 s against 22.4, and no more connects |
| Asking for the room's head only after the change's turn | It is in that 22.4 s. No gain could be seen |
| No second save and no review | A fifth faster, and nearly twice when cold. But a successor would write a change again over another writer's, and a note would go that a home may still need |

We had expected the ledger to be most of the loss, since it had a third of the syncs. In a crowd its writes share them.
The last row is the way on. It needs a write that tells whether all homes have it, and a rule that nobody but the user writes its rooms.
One entity for many users would spare the claim, the token and most saves, which we put at half of a join. It was not built, since it changes the stored notes and their fences.

## A later join is no gap

With durable posts, a client that was behind when its user left and came back got every post up to the leave, and then a `gap` that said `lost`. It now gets `left`, with the position of the next join as `rejoined`.
At first that was a type of its own. A separate model review found that a client which ignores it would see a hole with neither `gap` nor `left`.
The notice is sent only if a stored leave shows that the client has read up to it. Otherwise, as after a removal by others, the gap stays. The audit of durable runs excused that gap, and now allows none. A `rejoined` needs a leave and a join, and covers no post.
The audit also took a leave for told once a sign-in had omitted its room, and so complained when the remainder's end told it. It now allows that once. `partition --durable` was not run for this page.

## Checks

Before the last fixes, 2,840 fresh seeds of ten scenarios passed, 600 of them in `notes` and 1,000 in `tokens`.
In two runs of the suite, the very first join on five cold nodes in one JVM missed its 3 s. That was not traced. It passes some twenty steps in turn, all cold, and a node is ready before a new cluster has switched its logs on.
The tests' set-up now repeats an unconfirmed join, as a client must.

## Review

A separate model review read the tokens, the filter of unknown names, the subscriptions that pass changes, the excerpts, the later join and the changed tests, and found nothing. It missed [S490](bugs/S490-an-excerpt-counts-an-element-twice.md).
60 fresh seeds each of `notes`, `saved`, `tokens`, `entity-writes`, `state` and `reminders` passed. It did not read the changes after `61af09a16`.
