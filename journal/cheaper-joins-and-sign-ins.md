# Cheaper joins and sign-ins

**The problem.** Since [forwarders](signing-in-without-a-name.md), a first join starts its user, and each sign-in asks three seats of the log and a home of the user's rooms.
6,000 joins on three cold nodes of one core took 20.6 s instead of 2.9 ([W351](bugs/W351-a-crowd-of-joins-collapses.md)).

## Where the time goes

The profiles are flat, so we counted instead. By reading the code, for a group of five:

| A first join | Requests to other nodes | Rounds that sync |
| --- | --- | --- |
| While users ran for good | about 35 | 5 |
| With forwarders | about 83 | 9 |
| Now | about 55 | 6 |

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

## What failed

The patches are in [experiments](../experiments/crowd-of-joins).

## A later join is no gap

With durable posts, a client that was behind when its user left and came back got every post up to the leave, and then a `gap` that said `lost`. It now gets `rejoined`.
`left` would have needed no new type, but the client would have dropped its position in a room of which it is a member, and the audit would have lost the thread of its posts.
The notice is sent only if a stored leave shows that the client has read up to it. Otherwise, as after a removal by others, the gap stays. The audit of durable runs excused that gap, and now allows none. A `rejoined` needs a leave and a join, and covers no post.

## Review

A separate model review read the tokens, the filter of unknown names, the subscriptions that pass changes, the excerpts, the later join and the changed tests, and found nothing. It missed [S490](bugs/S490-an-excerpt-counts-an-element-twice.md).
60 fresh seeds each of `notes`, `saved`, `tokens`, `entity-writes`, `state` and `reminders` passed. It did not read the changes after `61af09a16`.
