# Who may delete a record

**The problem.** A write needed a majority, but each seat deleted alone, by its own clock, the holder's clock and a copy of the limits from the log's last opening. One wrong input removed every copy: S630, S631 and S241.

**The rule.** A seat still does the deleting, but no input is one node's.

- *The time* is the latest that a majority of the members' clocks have passed. Each node asks all others every 10 s, when a stream opens, and when its own clock steps. A reading is an interval as wide as its round trip. Deletion takes the early end, and a corrected stamp the late one, so a delay only keeps records longer.
- *The limits* are the longest that any member declares, or declared before it went away. A majority must be in reach and have spoken on the kind. An application declares its kinds after its node has joined, so silence counts as "none" only after a minute. For a member that this start has not heard within a minute, the limits in the log's head stand in.
- A kind that nobody declares keeps everything. The copy in the head may be from before a raise.

**Options that lost.** None was built, so they have no numbers.

| Option | Why not |
| --- | --- |
| The holder commits a first offset, and seats delete below it | A quiet topic has no holder. Each would have to be opened, with its name, two rounds and a sync on three disks, whenever one of its blocks expires. The holder would need the same confirmed time and limits anyway |
| Open every log after a change of limits | It races with the old age, and mends neither clocks nor a mistake on one node |
| Keep the limits in the view | Each declaration would be a change of view, and the time would still need its own exchange |
| Delete nothing while any member is away | A cluster of three with a dead node would fill its disks and refuse posts |

**What it does not cover.** Most clocks being wrong at once. The limits of a removed node, once every disk that stored them has been replaced ([S830](bugs/S830-an-absent-nodes-retention-can-still-be-forgotten.md)).
