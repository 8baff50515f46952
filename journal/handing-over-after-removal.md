# Handing over after a removal

**The problem.** A zone of three nodes was cut off for longer than `repair-after-s`, so the others removed it. Its nodes could not know that, and acknowledged a write.
At the heal they learnt that they had been removed, and exited. The write was then on three disks that no member would ever read, and the members' metrics were clean. No node had crashed.

## Options
Only the last was built; the others fell on paper.

| | |
| --- | --- |
| A side without a majority refuses writes | F3 promises that both sides of a cut take writes |
| It refuses them once it may have been removed | What it acknowledged in the first minute is stranded all the same |
| Never remove three or more silent nodes | A zone that has burnt down would leave every shard short of copies until an operator acts |
| Take the removed node back in | Its presence entries are cleared and its seats have moved. Every protocol relies on a removed start never returning |
| **Hand over, then exit** | A node that leaves by choice does this already. The removed node gets the newer views for its store alone, has no seat in them, and so offers all that it holds to the homes |

Its processes stop at once, and it stores no more writes. It exits when the three homes of each shard have all that it held.

**A removed node may also die before the heal.** So the cluster's agreement lists the removed nodes that have not handed over, and `status` warns of them. A node that joins with such a disk
hands over as a member. The same list will tell when the ids of old writers may be retired.

## A node that was replaced
At first a node that had been *replaced* under its own name could not hand over, since the members keep one stream for each name. We counted that as the loss of a disk. But an orchestrator
replaces all three nodes of a zone that it cannot reach, and in the simulator every write that the zone had acknowledged was then lost, with no crash at all. These options were weighed on paper:

| | |
| --- | --- |
| Streams are kept by id, not by name | Every protocol keeps its peers by name, and would have to learn of two peers with one |
| The running node changes its name | Its pids, leases and links all carry the old one |
| It joins under another name, and leaves | Seats would move to it and back |
| **It stops, and opens only its store again under an alias** | Chosen. To the members it is a removed node, so they need no new message |

Its late writes could then undo an entity's later removal, because fences were collected as soon as the successor answered for the name. So fences now wait an hour for a node that was replaced
with no evidence of its end. For the same reason a snapshot no longer takes a removed node off the list: it looks like that node's disk, but lacks its later writes.

**What is still lost.** An old node that crashes before it has handed over, and is restarted while its successor runs, is turned away as a twin. That is the loss of its disk, and P4 bears two of those.

## Why the checks missed it
The `state` scenario drew its own views, and never removed a node that was running. `stack` did, but started every node again that had exited, and its disk then brought the write back.
The scenario `zones` cuts a zone off until it is removed, and discards the disk of a node that exits. It finds the old behaviour in 2 of 10 seeds.
