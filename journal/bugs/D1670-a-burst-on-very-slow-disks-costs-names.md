# D1670. A burst on very slow disks costs names

**Found by** two stories in the simulator, which failed and were then given more memory or faster disks. A model's [review](../checks-changed-with-the-new-store.md) noticed that.

**How it shows.** Disks take 1.5 MB a second, the store has no memory for unsealed changes, and 600 entities save 50 kB each at once. Many end with `NAME_LOST`. The old store passed that story, since with so little memory it wrote each save once, and the new one writes it twice. In the other story, 300 logs write to disks of 100 kB a second while a seat falls silent, and most lose their names. That one is new, and was not run on the old store.

Nothing is lost, and each end is signalled. But overload should cost time and no name.

**Cause.** The writer took up to 4 MiB at once, and answered only when all of it was synced. With sealing beside it, a slow disk so answered nothing for over 5 s, and looked like a hung one.

**What is mended.** A disk that writes slowly gets [small batches](../a-commit-among-thirty.md#slow-disks). The first story passes for ten seeds of ten. The second lost names for 6 seeds of 14, and now for 1 of 12.

**Why it is open.** That seed is not traced. At 100 kB a second, a burst of sealing can probably still keep the writer from the disk for 5 s.

**Test.** `OverloadStoriesTest#norDoesItIfTheirDisksAreAsSlowAsTheOthers` and `SteadyStoriesTest#norDoesItOnDisksThatAreHalfAsFast`. What is left has no marked test, since its seed changes with the timing.
