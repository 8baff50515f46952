# Upgrading a folder

Folders of format 3 changed their values when they were opened ([S63](bugs/S63-an-upgrade-changes-stored-values.md)), a failed upgrade could not go back
([S64](bugs/S64-a-failed-upgrade-locks-the-old-build-out.md)), and format 2 was refused.

## When the folder changes

| Option | Why not |
| --- | --- |
| At the start, once the conversion has worked | A node that is turned away cannot go back |
| After asking the seeds for their version | An old node that is cut off does not answer |
| At the store's first commit | A store tidies itself with no other node in reach |
| Undo it when the node closes | A kill does not close |
| **Before the first new view is saved** | |

A new view takes a majority on the new version, so most folders have been converted by then. The store stays closed until that moment, which costs nothing,
as a node without a view stores no write. So no change to the store needs to think about going back.

## Which encoding a folder has

`Vote()` is `Vote(null)` before `3be63e8f` and `Vote(false)` since, and both wrote format 3.

The first design took evidence row by row: a writer is one start of one build, so one `int` in the old kind would prove all its rows. That fails for a node that only wrote
registers, and a `set` copies old bytes into a new writer's row. It was dropped for a simpler rule: **a value reads as it did on the last build that ran there.**

- Every build since `3be63e8f` leaves a file `SYNCED` in the store, and no earlier build can decode a message from one. So a store without that file is of the early encoding. So is one with a log for each shard.
- One value with a kind that only later builds wrote proves those.
- Otherwise the folder opens only if a conversion would change no row, or if the operator names the build.

No byte shows that a field which is left out is a box, so a conversion needs the classes. It runs no constructor and keeps unknown fields. Rows keep their dots, so the
nodes convert by themselves and still agree. Presence is dropped, as all its nodes have restarted.

On three cores a store of a million elements took 7.5 s longer to start than one of a thousand, and grew from 8 to 25 MB, since its rows go to the table and not to the log.

## Format 2

Its log and its view differ too. Its last six commits wrote traces in a form that cannot be told from the first, so traces of format 2 are dropped; repair still spreads their removals.
Its views have no locations and its stops left no note, so at first the converted nodes waited for `bin/troupe confirm`. A node of that build can join no quorum of this one, so its start counts as ended.

## The tests

One application ran on eight commits, and the folders of its three nodes are kept. At first it wrote 40 MB of ballast, to push rows out of memory and into the table.
A count of the rows showed none there: a row of over 2 KB never enters memory. So one long element now does that, and the ballast is gone.

## Review

A separate model review read the upgrade and ran nothing. It found [S65](bugs/S65-a-build-would-take-up-a-later-ones-copy.md). The names of types and the counters were not reviewed.
