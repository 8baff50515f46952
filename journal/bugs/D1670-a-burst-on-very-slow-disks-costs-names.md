# D1670. A burst on very slow disks costs names

**Found by** two stories in the simulator, which failed and were then given more memory or faster disks. A model's [review](../checks-changed-with-the-new-store.md) noticed that.

**How it shows.** Disks take 1.5 MB a second, the store has no memory for unsealed changes, and 600 entities save 50 kB each at once. Many end with `NAME_LOST`. The old store passed that story, since with so little memory it wrote each save once, and the new one writes it twice. In the other story, 300 logs write to disks of 100 kB a second while a seat falls silent, and most lose their names. That one is new, and was not run on the old store.

Nothing is lost, and each end is signalled. But overload should cost time and no name.

**Cause.** The writer took up to 4 MiB at once, and answered only when all of it was synced. With sealing beside it, a slow disk so answered nothing for over 5 s, and looked like a hung one.

**What is mended.** A disk that writes slowly gets [small batches](../a-commit-among-thirty.md#slow-disks). The first story passes for ten seeds of ten. The second lost names for 6 seeds of 14, and now for 1 of 12.

**What is left.** At 100 kB a second, 2 seeds of 80 lose names. In the one that was traced, two seats answered nothing for over 5 s while their disks worked all the time. A batch of commits had 120 to 330 kB, and waited behind up to 150 kB from each of the four stripes. A holder cannot tell that from a disk that hangs.

| Tried, with 80 seeds each | A seat's silences of 5 s or more | Seeds that lose names | Seeds that fail in all |
| --- | --- | --- | --- |
| As it is | 174 | 2 | 3 |
| [The stripes keep their pace while any commit is open](../../experiments/slow-disks/open-commits.patch), and not only for 100 ms after one has ended | 152 | 0 | 4 |
| That, and slow batches grow by a quarter at a time | 83 | 2 | 15 |
| That, and the least batch has 64 kB | 60 | 0 | 38 |

The other failures are logs that made too little progress. Smaller batches leave more of the disk to the stripes, whose pace goes by their threads' time and not by their bytes. None of the three was kept.

**Why it is open.** A smaller write only moves the limit to a slower disk. A seat would have to tell its holders of each write that ends, and split the large ones.

**Test.** `OverloadStoriesTest#norDoesItIfTheirDisksAreAsSlowAsTheOthers` and `SteadyStoriesTest#norDoesItOnDisksThatAreHalfAsFast`. What is left shows for any seed at 10 kB a second, in the marked `SteadyStoriesTest#aBurstOnDisksThatAreSlowerStillCostsNoName`.
