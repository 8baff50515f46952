# D2583. A damaged post takes its neighbours with it

**Found by** a model's test of the store on real nodes.

**How it shows.** One bit of a post changes on two disks, and the third is replaced. Its neighbours are lost too. History says `lost`, but `status` is well.

**Cause.** A run has one checksum, and is wiped whole. A discarded run does not count towards a loss.

**Why it is open.** No fix has been tried. One is to keep a damaged run until its repair has ended, and to record the loss.

**Test.** `OpenBugsTest#aDamagedPostTakesNoNeighboursWithItUnrecorded` is marked. It runs the case `open/silent-hole` on real nodes.
