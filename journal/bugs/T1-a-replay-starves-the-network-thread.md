# T1. A replay on a topic's own node starved the network's thread

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** 256 subscribers replayed a long log on its owner's node while other nodes asked for the head. On two cores the healthy node lost its names.

**Cause.** A page was handed to 256 subscribers in one step, a quarter of a million deliveries, under the topic's lock. The next fetch took the lock again at once, and `BriefLock` let the network's thread nap for seconds. On another node the same step ran on the network's thread itself.

**Fix.** A page with messages keeps its place in the relay's order but is handed out by a worker, in slices of about 4,000 deliveries. Pages of over 32 KiB, headers and copies are also read and stored by workers. In `BriefLock`, a platform thread that has waited for about a millisecond goes before all others, which also covers an entity that publishes in a loop.

**Test.** `ReplayToACrowdTest` and `BriefLockTest` do not depend on a race. `ReplayOnTheOwnersNodeTest` is the case that showed it.

**What failed on the way.** Nothing. Virtual threads get no precedence, since the others might then wait for one that has no carrier.

**Cost.** One more switch of threads for a page, one more read for each lock taken, and 8 bytes for each lock. Speed was not measured.

**Review.** By reading, of `BriefLock` only; nothing was found. The test on real nodes was not run again.
