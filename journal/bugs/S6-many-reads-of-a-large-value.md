# S6. Many reads of one large value kill the node that answers them

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** 5,000 reads at once of a register of 1 MB ended in `OutOfMemoryError`, with 1 GB of heap.

**Cause.** A job's weight counts rows, so one turn of the store made 2,048 answers of any size and held them all. The first slices of feeds and the old values that a `set` fetches took the same path.

**Fix.** Each place where rows pile up has a bound in bytes. A turn keeps 16 MB of large results (`Allowance`); further queries are declined and asked again, and feeds load a moment later. Small results go on meanwhile, unless the turn has read 32 MB. Large answers are sent only while less than 128 MB is on its way to all nodes together (`Backlog`), where there was only a bound for each node. And the reading node fails a large read while 256 MB wait for its workers.

**Test.** `LargeValuesTest#aNodeOutlivesFiveThousandReadsOfOneLargeRegister`. The bounds of 128 and 256 MB have no test of their own.

**What failed on the way.** To put the rest of a turn off, and not decline it, was dropped on paper: a home would work for a minute on reads whose callers had given up.

**Cost.** Availability: in such a crowd some reads of large values fail with `StateUnavailableException` after 5 s. Speed was not measured.

**Review.** The fix let a `set` go wrong. When 120 registers of 900 KB were set at once on slow disks, the homes declined to hand out the old values, and after 3 s each remaining `set` went ahead as if its homes were away. It was acknowledged, and the register then had both values. A home without room now answers `BUSY`, and a `set` that has heard that and no caught-up home is refused as `UNAVAILABLE`, which `retrying` repeats (`CrowdedHomesTest`). That adds a constant to the protocol. Small sets beside a crowd of large reads were right.
