# D616. Two lost disks are taken for a loss after a `down`

**Found by** a model's test of D601's fix on real nodes.

**How it showed.** One of five nodes was declared down. When all was well again, two others restarted on empty disks. A loss was recorded for all shards, and 12 of 12 resuming subscribers got a `Gap`, although every write was there.

**Cause.** `GroupSeats.letGo` drops a declared seat with no dismissal, so groups keep `formerSize = 5` until their next step, however long ago their homes have merged. `Roster.mayBeAllCopies` then holds for two seats.

**Fix.** Open. None was tried.

**Test.** `CopiesStoriesTest#twoDisksAreNotTakenForAllCopiesLongAfterADown`, marked as a known bug. It checks the roster, not the `Gap`.
