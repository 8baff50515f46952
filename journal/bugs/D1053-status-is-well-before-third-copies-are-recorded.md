# D1053. After a `down`, the logs count as repaired before a view records it

**Found by** the scenario `shrinking`, seed 107.

**How it showed.** A node of five had been given up. Moments after the other four had merged, two lost their disks, and then all crashed. A loss was recorded although nothing was lost.

**Cause.** [D616](D616-a-false-loss-after-down.md)'s step, which records the third copies, had not been agreed yet. Until it is, two lost disks cannot be told from three. But the seats already said that nothing was left to repair, to `status` and to the scenario's judge.

**First fix, undone.** A home counted as being repaired until that step. That left the false loss possible, and loosened `DiskFaults` and topics' `Excuses`, which read the same figures.

**Fix.** While that step is awaited, a merge's last write notes in the store that it has merged since the drop. That is synced before the seat says that it is done. Such a store has every head from before the drop, so a merge that finds one judges the lost disks as it would after the step. The note is lost or rolled back together with the heads. The figures, and so the two judges, are again as before the first fix.

**Test.** `CopiesStoriesTest#norAsSoonAsAllSeatsHaveMerged` cuts the power in that window, and empties two disks. It failed without the fix. `#butTheyAreBeforeAnySeatHas` demands that the loss is recorded if no seat has merged. The two replace the tests of the first fix, which looked only at the view. `shrinking` passes with the seeds 1 to 160.

**Cost.** One more field in the answer to a merge, and a small row for each shard after such a drop.
