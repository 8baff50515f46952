# D616. Two lost disks are taken for a loss after a `down`

**Found by** a model's test of D601's fix on real nodes.

**How it showed.** One of five nodes was declared down. When all was well again, two others restarted on empty disks. A loss was recorded for all shards, and 12 of 12 resuming subscribers got a `Gap`, although every write was there.

**Cause.** `GroupSeats.letGo` drops a declared seat with no dismissal, so groups keep `formerSize = 5` until their next step, however long ago their homes have merged. `Roster.mayBeAllCopies` then holds for two seats.

**Fix.** Once such a group has settled with all its homes alive, it takes a step that moves no seat, which resets `formerSize` (`GroupSeats.noteThirdCopies`).

**Test.** `CopiesStoriesTest#twoDisksAreNotTakenForAllCopiesLongAfterADown` failed before. It also empties two disks, and finds the records and no loss.

**Cost.** One more merge of each group after a `down` that leaves fewer than five.
