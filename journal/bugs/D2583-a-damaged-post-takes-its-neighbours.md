# D2583. A damaged post takes its neighbours with it

**Found by** a model's test of the store on real nodes.

**How it shows.** One bit of a post changes on two disks, and the third is replaced. Its neighbours in that run, of about 32 kB, are lost too. Since D2662 that loss is on record.

**Cause.** A run has one checksum, and is wiped whole.

**Why it is open.** [A fix](../../experiments/block-sums/README.md) has been built, but it needs a new folder format.

**Test.** `OpenBugsTest#aDamagedPostTakesNoNeighboursWithIt` is marked. It runs the case `open/silent-hole` on real nodes.
