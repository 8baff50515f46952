# Notes of the chat's users

**The problem.** Any three nodes acknowledge a write of shared state, so a user's next run could not know what its last one had written or told.
That gave [W5](bugs/W5-left-is-told-for-an-unconfirmed-leave.md), [W31](bugs/W31-a-cut-that-heals-but-for-a-link-withholds-rooms.md) and [W10](bugs/W10-joins-at-once-pass-the-limit.md).
Their partial cures guessed from a node's history of absences which homes might lag, withheld rooms, and reserved places. Each had caused the next bug.

**The rule.** A change is in the user's saved state before it is written or believed, and stays there until all three homes have it. A run believes any one home, overruled by its notes.
Every run holds a majority of the same seats, so it meets its predecessor's notes. Memberships stay where they were, so nothing is converted.

## Starting without a write

A node has some 80,000 users, which all start at once when it dies, and an opening of a [log](one-log-for-each-name.md) takes two round trips and six synced rows. Nearly no user has notes.
So a log of notes is first only read, and is opened when there is something to save.

The first plan trusted any empty head that a majority holds in the same version. That loses nothing that was acknowledged. But a deposed holder's last commit may lie on a minority, and an opening days later would find it: an unconfirmed leave would take effect then.
Two more rules close that. A holder never commits again under a ballot once it has stored an empty state, so each new note begins with promises from a majority. And a seat refuses the read if it has promised more than its head's ballot.
A commit that could still turn up has then left a trace in every majority, and the reader opens the log. An opening for a save that finds notes all the same gives the name up.

The model's reader holds in three scenarios, of up to 7.3 million states. It catches three mistakes: mixed versions, an ignored promise, and a minority. It does not model the first of the two rules, nor the opening that commits a new state at once.
The simulator's `notes` runs the real code for those.

Any node may make that read, as `hasNoNotes`. It gives up where a holder would open the log. The model's reader is such a node: it holds no name, and runs beside two holders. Its scenario of five seats was run again (535,515 states), and so were the three mistakes.
In `notes`, 60 fresh seeds had 9,457 answers of "none", all right. Planted, a read of one seat was caught in 4 of 8 seeds, and one that trusts silence in 6 of 8.

A note needs only a majority of seats. With three disks, a join in a cluster of three with a dead node would stop its user's posts for 5 s and then kill it. `done` still means three disks, by the write itself.

## Decisions in the chat

| Question | Choice | What lost, and why |
| --- | --- | --- |
| Does a successor write all notes again? | Only those that were never acknowledged. That takes a second save before `done` | Writing all would undo an operator's removal that came while the user was down |
| Homes contradict a note: do they lag, or has another writer undone it? | They are believed if all three agree, or after 5 s in which fewer than three nodes were away, [former members included](bugs/W60-removed-nodes-let-homes-overrule-a-note.md) | Waiting for all homes lets a dead one keep a removed member in. Remembering which homes have shown the note fails for a leave: a home may lack the join too, and get that first. This is the one timeout that is left |
| Changes of one room at once | One at a time, in order | Overlapping ones needed `UnconfirmedJoins` |
| A member's repeated join | Stores the first position again | Its own position needed pruning, which caused W13 and W42 |
| A burst of changes | All in one turn of the mailbox share a save | A save stops the user's forwarding, and 30 devices may send 1,200 changes a second |
| A sign-in after a heal | Believes the first replica | Waiting for agreement guarded against leaves that had been told, which are now noted. Another writer's leave that nobody was told can show up to 3 s late, as it does just before the heal |

A change costs three saves, of which two come before its `done`. These are arguments; none of the losers was built.

## What it costs

Each cell has one figure for each run. Those of the first row were not all taken in turn, and one more was cut short while it built. No run had a violation.

| | Before | After |
| --- | --- | --- |
| `small/node-death`, six nodes on three shared cores, `43baff90` against builds with notes: recovery, s | 8.0, 7.8 | 8.3, 7.6, 8.1, 8.6 |
| `node-death` on 24 quiet cores, `54a85b3e` against `6dafd6bf`: recovery, s | 5.7, 5.9, 5.5 | 6.1, 5.9, 6.2 |
| Its bystanders' worst second, ms | 358, 285, 252 | 1,016, 467, 950 |
| `steady` at 500,000 on 12 cores, the same two: µs of CPU for a post | 39.0, 40.5, 43.0 | 46.4, 41.2, 47.1 |
| Its heap for a process, bytes | 1,547, 1,551, 1,542 | 1,572, 1,574, 1,571 |

`725b4646` took 5.8 and 5.7 s in the first row. That was first blamed on the notes, but came before them.
The last four rows include all other changes since the release, and were not traced. `steady` makes no joins, so no note is saved in it.
The worst second may come of the reads: they travel in the lane of live traffic, with up to 1 MiB ahead of a post. The next try is to send them as recovery.

**Review.** A separate model review read the change and the changed tests. It found no hole in the read, and found W60.

**What is left.** Another writer's change is noted once the homes in reach agree, which need not mean that it was acknowledged. If it then is lost, the user follows the homes back.
A run believes the joins that its first replica shows without noting them, so another writer's join on that home alone can be followed by a `left` after a further move and cut.
