# D603. A clean-up of `logs*` goes unnoticed

**Found by** a model's test of lost disks on real nodes, at `3cbd999b`.

**How it showed.** After `rm -r data/logs*` on three of five nodes, 16 saves and the posts of 14 topics were gone. `status` said that all was well.

**Cause.** Every file that showed that there had been a store was named like it.

**Fix.** The data folder also has the empty file `has-bulk-store` once the store has been opened. Without the store beside it, the node counts as having lost its logs, and three such nodes put a loss on record.

**Test.** `DamagedFilesTest#aStoreThatWasDeletedWithAllThatBeginsWithItsNameIsBehindItsMark` failed before.

**Cost.** None. An older folder gets the file at its first start.
