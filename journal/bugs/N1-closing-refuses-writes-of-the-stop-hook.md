# N1. Closing a node refuses what kept processes write in `onStop`

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** Twenty processes saved themselves in `onStop`. After `close()` and a restart, none of the twenty writes was there.

**Cause.** A process that died on a closing node gave up its name at once, and a write is refused once its author's name is gone.

**Fix.** `Ward.onDisplaced` ends such a process with an ordinary `Departure`, which waits for its open writes. A restart that comes due during the closing waits for the same. `stopKept` completes only when every such name is released and no write is open, which also covers a process that had ended just before.

**Test.** `SavingInTheStopHookTest#whenItsNodeIsClosed`.

**What failed on the way.** Nothing.

**Cost.** `close()` waits for the outcome of those writes, and so for their deadline if the node is cut off. Not measured.

**Review.** By reading, the mechanism is mended, and its wait is bounded by the deadline of a write.
