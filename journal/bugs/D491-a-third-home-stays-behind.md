# D491. In a cluster of three, a log's third home stays behind

**Found by** [the last check](../an-earlier-last-check.md), in 1 of 2,200 seeds: `bin/verify sim --scenario records --seed 63000728` at `3c65ac10`.

**How it showed.** 100 s after the last fault, one log was whole on only two of its three homes. Nothing was lost, and every log could be read.

A model's test of the operator's guide then lost data by it on real nodes. One of three was paused during 30 saves of notes. When `status` was well again, the other two got their old folders back, and all 30 saves were gone.

**Cause.** A seat merged only after its start or a step of its group. One that was merely away got a commit only with the next one to that name, or with the hourly sweep. `status` knew nothing of it.

**Fix.** A holder tells the third seat of each shard in which it has committed without it (`MissingCopies`). That seat merges the shard again, and does so for all its shards when a stream begins or a member has gone (`ThirdCopies`). Until then `status` lists it as catching up.

**Test.** `CopiesStoriesTest#aThirdSeatThatWasOnlyCutOffFetchesWhatItHasMissedAndSaysSoUntilThen` and `#soDoesOneWhoseDiskHasRefusedThem` failed before. The scenario `records` demands three whole homes without posting once more.

**Cost.** Where two disks acknowledge, each new stream makes both its ends compare all their heads. A seat that goes on missing commits does so at most every 30 s. Other clusters pay nothing.
