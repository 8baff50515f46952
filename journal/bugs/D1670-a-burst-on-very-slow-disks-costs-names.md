# D1670. A burst on very slow disks costs names

**Found by** two stories in the simulator, which failed and were then given more memory or faster disks. A model's [review](../checks-changed-with-the-new-store.md) noticed that.

**How it shows.** Disks take 1.5 MB a second, the store has no memory for unsealed changes, and 600 entities save 50 kB each at once. Many end with `NAME_LOST`. The old store passed that story, since with so little memory it wrote each save once, and the new one writes it twice. In the other story, 300 logs write to disks of 100 kB a second while a seat falls silent, and most lose their names. That one is new, and was not run on the old store.

Nothing is lost, and each end is signalled. But overload should cost time and no name.

**Why it is open.** It is not traced. One guess is that a commit which waits for room in memory, or behind a slow sealing, looks to its holder like one on a hung disk.

**Test.** `OverloadStoriesTest#norDoesItIfTheirDisksAreAsSlowAsTheOthers` and `SteadyStoriesTest#norDoesItOnDisksThatAreHalfAsFast` have the first settings. The first is marked. The second passes since [the choice of seats changed](../copies-across-zones.md), for its one seed. Why is not traced, and one variant of that change failed it again.
