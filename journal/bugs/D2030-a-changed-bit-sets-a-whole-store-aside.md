# D2030. A changed bit sets a whole store aside

**Found by** `ops-3/three-bad-bits`, which flips one bit in each volume of three nodes. It was never released.

**Cause.** A run whose payloads had a wrong checksum counted as damage of the store. So each node set all of its logs aside, and a shard with those three homes lost everything, although each post was still whole on two disks.

**Fix.** The run is discarded and becomes a gap, which a repair fills within about two seconds. A read goes on to the next seat meanwhile, and the node logs an error that names the log. An edit, a cut or an erasure that meets such a run does the same, and a move to another volume takes the old checksum along. A stripe that has found 256 such runs since its start still sets the store aside, since nothing scrubs the others. So does a missing or short volume, a label that leads astray, and damage in the table or the journal.

If all copies of one run have changed, readers get a gap, as for expired posts, and only the nodes' logs tell why.

**Test.** `ChangedBitsStoriesTest` spoils another third of a log on each of three disks, three times over, so each run is lost unless it was mended in between. `VolumesTest#aRunWithAChangedBitBecomesAGapThatCanBeFilled` replaces the case that demanded damage of the whole store, and `aStoreWithManyChangedRunsIsDamaged` keeps that demand for many runs.
