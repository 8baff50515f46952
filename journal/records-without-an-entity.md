# Records without an entity, and the conversion to them

**The problem.** [One record for each user](one-record-for-each-user.md) needs a durable, fenced value that any node can read in one round trip, 300,000 times after a death, and that one entity writes for many users. Saved state gives none of that: it belongs to one entity, and opening it writes to a majority. And every earlier folder has its memberships in another shape.

## The store

A record is the head of a log that nobody holds, so seats, merges, sweeps and backups needed no change. `RecordStore` exposes the two phases of Paxos and a read.

| Question | Options | Choice |
| --- | --- | --- |
| When is a read sure? | The design took equal heads at a majority for committed, whatever was promised. Its model has no merges. But a merge can copy a failed commit to a seat that has already promised the next writer, who has seen the older head and will replace it | A seat counts only if it has promised nothing above its head. So a read is unsettled during a pass, and after an abandoned promise until the next one |
| What settles a read? | The reader could commit what it finds. It would then fence off the clerk, and a crowd of readers would write | It says `Unsettled`, and the application asks its writer |
| Where does a commit go? | To three seats of five, as a post does. After a zone's loss most majorities would then differ, and each sign-in would cost a pass | To all. Of 200 reads after the loss of one zone in three, all were settled and none wrote |
| The third disk in a group of three | To wait for it stalls every change while a node is away. A stand-in within the log would have to be known to every merge | It waits unless that seat is late, and then says that it has two copies. The clerk finds the third |
| A crowd of reads | The links' windows would let each node have 7,000 at every seat, ahead of the posts. The openings' own line would make rooms wait behind sign-ins | Reads and writes each have a line, with 512 under way. A call that is cancelled there is never sent |

The figures of the last row are arithmetic, and 512 was not tuned.

## The conversion

| Option | What stands against it |
| --- | --- |
| Convert each user at its first use | A user without a record would cost two agreed reads for ever, and could not sign in while a home of its old keys is away |
| Refuse clients at each start until a flag has been read | Every program that connects as soon as its node is ready would be turned away for a moment, also in a new cluster |
| **One pass before clients are served.** A node that has yet to learn whether one is due lets users without a record wait | It needs all nodes once |

The users with notes go first, since only a user's first conversion counts, and its notes overrule its keys. The first draft missed that a user whose only leave is only noted converts to an empty record, which is none, so that its keys would have brought the room back. It now gets a mark. The old notes are read through `RecordStore` too, so no entity starts.

Real folders of formats 2, 3, 6, 7 and 8 were converted on four nodes, with one node late and all killed twice on the way. Each had 300 users, and was left by a kill in the middle of changes.

`Backfill` at first ran in new clusters too, and listed the rooms eight at a time. Each page of keys costs every node a pass over all its keys, and in a loaded run of four nodes such passes took 11% of the CPU. A cluster that has begun empty now skips it, a page has 2,000 lists, and it slows down while its node is behind.

**What cannot be converted.** Format 7 kept nothing of a stay that ended by a removal; see [W1221](bugs/W1221-an-upgrade-hides-a-removed-stay.md). With removals assumed only between known stays, 4 of 300 pairs of user and room missed posts without a gap. One of them had a known stay before the removed one, so one is now assumed after the last too. In the next run 5 pairs had no trace at all, and their clients were told `stays_forgotten`. The price was 168 gaps that stood for no post. From format 8 there were none of either.

## Preloading

`Chat.preload` goes through the clerk, so it costs a promise, a share of a note, a commit and a spread, where it was two writes of shared state. On four nodes in one JVM on two cores, with five rooms for each user, a membership took 835 µs of CPU in the order of rooms, and 638 and 676 µs in the order of users. The benchmark now uses the second. No method of the profile had a tenth of it.
