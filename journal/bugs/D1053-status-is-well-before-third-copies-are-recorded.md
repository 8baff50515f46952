# D1053. After a `down`, the logs count as repaired before a view records it

**Found by** the scenario `shrinking`, seed 107.

**How it showed.** A node of five had been given up. Moments after the other four had merged, two lost their disks, and then all crashed. A loss was recorded although nothing was lost.

**Cause.** [D616](D616-a-false-loss-after-down.md)'s step, which records the third copies, had not been agreed yet. Until it is, two lost disks cannot be told from three. But the seats already said that nothing was left to repair, to `status` and to the scenario's judge.

**Fix.** A home counts as being repaired until that step. The judge reads the same figure, so it now destroys a second disk one view later.

**Test.** `CopiesStoriesTest#norAreTheyOnceNoSeatSaysThatItIsMerging` failed without the fix.

**Cost.** `status` is well one view later.
