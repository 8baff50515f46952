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

**What is still lost.** A cut-off node that has been *replaced* under its own name cannot hand over, since the members keep one stream for each name. That counts as the loss of its disk,
and P4 bears two of those.

## Why the checks missed it
The `state` scenario drew its own views, and never removed a node that was running. `stack` did, but started every node again that had exited, and its disk then brought the write back.
The scenario `zones` cuts a zone off until it is removed, and discards the disk of a node that exits. It finds the old behaviour in 2 of 10 seeds.
