# T16. A drain could end before the others had heard of it

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** In seed 77000834 of the scenario `topics`, with 4 nodes, a node with nothing to hand over was killed as soon as it was drained. `subscribers()` then failed for 10 s.

**Cause.** `Draining` was sent, and nothing waited for it to arrive.

**Fix.** Each node answers with `DrainHeard`, and the drain waits for the answers of those in reach, for 5 s at most.

**Test.** `ListingTest.aDrainIsNotOverBeforeTheOthersHaveHeardOfIt`.

**What failed on the way.** Nothing.

**Cost.** A new message between nodes, and a round trip in a drain.

**Review.** By reading; nothing was found.
