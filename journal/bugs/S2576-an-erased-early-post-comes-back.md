# S2576. A post that an erasure found expired can come back

**Found by** the simulator's scenario `expiry`, in the full suite. It is what is left of [S2402](S2402-an-erasure-misses-what-an-absent-seat-keeps.md), or a fault of its fix.

**How it shows.** History shows the first form of a post that had been edited, or that a withdrawal or an erasure's scan had found gone. Seeds 10, 28, 44, 60 and 101 of the first 160 fail so. Each time it is the topic's first or second post, within 50 s of the start. No seed lost a post. It has not been tried on real nodes.

**Cause.** The owner's memory. It let go of what was beyond the limits only when it was read, and by the limits of that moment. If nobody asked the owner between a post's expiry and a raise, memory kept the post that the disks had deleted. Only early posts showed it, since any notice empties the memory. The first block and the judge, which were both suspected, had no part in it.

**Fix.** Memory keeps nothing across a change of limits (`DurableLog#keep`). A sweep of 600 seeds then showed [S2850](S2850-a-former-seat-brings-an-erased-post-back.md), and one mistake of the judge: it held the kind's age to be raised after all nodes that asked for that had been retired.

**Test.** `ExpiryStoriesTest#theOwnersMemoryBringsNothingBackAfterARaise`, and `expiry` is among `SimulateTest`'s scenarios again.

**Cost.** After a change of limits, the next readers are served from disk.
