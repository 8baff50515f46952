# Ordering an entity's writes across its moves

**The problem.** In `workloads/churn-and-moves.json` a user asked to leave a room and was told `unconfirmed`. It joined again, and that was acknowledged.
Up to 21 s later it was out of the room for good. On 2 cores a node this hit 15 and 35 memberships in two runs, and the audit had no complaint about any of them.

## The cause
We guessed that a remove outlived its entity, and tested that before building on it. We logged every remove that finished observing after its process had died,
and that had found another node's rows. There were 646 in the second run, and **34 of the 35 undone changes belonged to their users**. Those removes had waited
for 8 to 23 s, and their processes had been dead for at least 7 s. A remove finds out what it removes when its turn comes, and by then that was the successor's add.

Five of the 35 were acknowledged *leaves* that had been undone. That is the mirror image: an old add arrives after the successor's remove has looked, and an add wins over a remove that has not seen it.
No deadline cures that, since the add may lie on the disk of a node that is cut off.

## An old remove must not see a new add
A delta is now made only if its node still holds the entity's name *after* the observation is complete. Then no successor can have written anything that it observed.
That alone would refuse the last writes of every entity that moves or stops, so a departure also waits for its open writes. The [deadline](one-deadline-for-a-write.md) bounds that wait.

## An old add must not outlast a new remove
Only the last option was built; the others fell on paper.

| | |
| --- | --- |
| Wait for the old node's writes at a move | Does nothing for a node that is cut off, paused or killed |
| Replicas refuse writes with an old token, as a database would | An acknowledged add also arrives late, as a hint or after a heal, and looks the same. Refusing it loses data |
| The same, with entities' writes acknowledged only by most of the homes | Safe, but an entity could no longer write on the side of a cut that has one home |
| Unconfirmed rows expire | A row does not know that it was acknowledged, and telling it takes a second round |
| Last writer wins, by the clock | A wrong clock gives a wrong answer |
| A tombstone for ever | A set that is used as a queue would grow without bound |
| **A tombstone that is collected** | The rows of an entity carry its name's hash and a fencing token. Its remove leaves a *fence*: "all that I wrote here before this point is removed" |

A fence removes only what the entity itself has said that it wants gone, so it cannot lose an acknowledged write, and other writers merge as before.
Each store applies fences in the commit that brings the fence or the row, so no subscriber sees the late add even for a moment.

**Tokens.** Drawing one takes two round trips to five nodes. But a token is valid for every name of its shard that was won before the draw began, so a node
keeps the latest for each shard, and only an entity that is newer than that waits for a draw.

**When may a fence go?** When no row that it covers can still arrive. Those rows were all written before it, so the shard's first home asks every member twice: whether its old writes have
arrived wherever they were sent, and then which dots it has seen. Once the home has seen them all, it removes the fences. We first meant to ask for the *age* of each
node's oldest write. That is wrong for a node that is paused between checking its name and starting the write, so the survey compares counts and reads no clock.

A silent node is removed after 60 s and may still come back with its disk. We nearly missed that: once it is no member, nobody asks it. So members report a removed node as missing
until it returns or an hour has passed. After that its late add wins, which is the error that loses no data. Meanwhile a register or element has one fence however often it is written.

**Counters are left out of this half.** A node's increments share one row. A row for each entity would make a counter that a million entities increment a million rows long.

## What the workload showed next
With the memberships right, `churn-and-moves.json` still failed on busy cores: some users ended with `Kept.UNFINISHED`. They were being moved to the node that had just joined, and waited
for rooms on that overloaded node until their 30 s were over. We first meant to teach the audit that reason. But nobody needs such a move, so it is now called off instead, and the audit is unchanged.

Fences are not what makes this workload dear. In a profile without faults, at 1.3 cores a node, enforcing them had 6% of the Java samples, and all of the store 40%. The store's
largest part is cache misses in `EntryOrder.ceiling`. The load itself had 7%, for counting a linked queue at every step.

We also tried refusing writes after 250 ms once the queue had stood for 4 s, and dropped it. Refusing emptied the queue, which ended the overload by that definition, and the waits grew again.

## Why the checks missed it
The audit passed over every membership that had ever had an unconfirmed change, which is exactly where the race is. In `bin/verify faults` and the simulator, only plain threads
wrote to shared state, and a late write was "concurrent", so any result was allowed. The audit now demands that the last acknowledged change stands, and both random checks have entities
that write while they move. Their elements are written for 8 s and then left alone, since a later write would hide the damage.
