# D2583. A damaged post takes its neighbours with it

**Found by** a model's test of the store on real nodes.

**How it shows.** One bit of a post changes on two disks, and the third is replaced. Its neighbours in that run, of about 32 kB, are lost too. Since D2662 that loss is on record.

**Cause.** A run has one checksum, and is wiped whole.

**Fix.** Each block of a run has a checksum at the end of the run's extent (`BlockSums`). They are read only once the extent's own has failed. The sound blocks are then written anew, and only the others become gaps. So neighbours that have changed on different disks are all kept, too.

It was thought to need a new folder format, and does not: 0.1.0 checks the whole extent, and reads only the payloads at its start. Its own tests of the store pass over runs with sums.

**Test.** `ChangedBitsStoriesTest#aPostWithNoSoundCopyGoesAloneAndStaysOnRecordUntilAccepted`, `VolumesTest#aChangedBitCostsOnlyItsOwnBlock`, and the case `disks/silent-hole`.

**Cost.** Four bytes and one more CRC32C for each block, when it is sealed. That was not measured.

**What is left.** The posts of one commit are one block, and go together. Runs that 0.1.0 wrote have no sums.
