# N3. Giving up a large kind costs the node all its names

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** A kind of 400,000 passed its limit for all, and an unrelated holder died of `NAME_LOST`.

**Cause.** All of them were ended in one step of the thread that renews the leases.

**Fix.** A `Sweep` gives them up one at a time, in a line of recovery that moves as fast as the node's workers do. While it lasts, one that fails is given up at once, so no second sweep begins. One that was started by hand meanwhile is not given up twice.

**Test.** `GivingUpAKindTest#soIsALargeOne`, which shows the bug only on a slow machine, and `KindSweepTest` in the simulator.

**What failed on the way.** One task for each process would have let further failures pass the fresh limit, and queue the whole kind again each time. That was seen by reading.

**Cost.** The last processes of a large kind run a little longer. Listing the kind is still one step. Not measured.

**Review.** By reading, no second sweep can begin during one, and nothing was found.
