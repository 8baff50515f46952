# D1053. After a `down`, the logs count as repaired before a view records it

**Found by** the scenario `shrinking`, seed 107.

**How it showed.** A node of five had been given up. Moments after the other four had merged, two lost their disks, and then all crashed. A loss was recorded although nothing was lost.

**Cause.** [D616](D616-a-false-loss-after-down.md)'s step, which records the third copies, had not been agreed yet. Until it is, two lost disks cannot be told from three. But the seats already said that nothing was left to repair, to `status` and to the scenario's judge.

**Fix.** A home counts as being repaired until that step. The judge reads the same figure, so it now destroys a second disk one view later.

**Open.** A separate review judged that less strict: in that window a false loss can still be recorded, and topics' `Excuses` reads the same figure. To close it, a seat would have to store that it has merged since the step. That was not built. `#norAsSoonAsAllSeatsHaveMerged` is marked.

**Test.** `CopiesStoriesTest#norAreTheyOnceNoSeatSaysThatItIsMerging` failed without the fix.

**Cost.** `status` is well one view later.
