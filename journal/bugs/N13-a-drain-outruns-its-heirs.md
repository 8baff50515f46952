# N13. A drain stops processes faster than their heirs start them

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** With slow heirs, 20,000 of 20,000 processes ran nowhere at one time.

**Cause.** A drain began the next move as soon as a name was released.

**Fix.** As before, 256 may be stopping. Now at most 2,048 may be stopping or not yet seen on another node, and the drain completes only when the last has been seen. The wait for one ends after 5 s, or when its heir hosts no more. A name that has only a resource is waited for only while the heir is seen claiming it.

**Test.** `DrainPaceTest`.

**What failed on the way.** Nothing.

**Cost.** At least one look-up for each process that is moved, and at most 2,048 moves in 40 ms, so 250,000 take at least 5 s. Not measured on real nodes.

**Review.** By reading, every wait for an arrival is bounded. A large drain on real nodes was not run.
