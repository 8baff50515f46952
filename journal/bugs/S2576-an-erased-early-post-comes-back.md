# S2576. A post that an erasure found expired can come back

**Found by** the simulator's scenario `expiry`, in the full suite. It is what is left of [S2402](S2402-an-erasure-misses-what-an-absent-seat-keeps.md), or a fault of its fix.

**How it shows.** History shows the first form of a post that had been edited, or that a withdrawal or an erasure's scan had found gone. Seeds 10, 28, 44, 60 and 101 of the first 160 fail so. Each time it is the topic's first or second post, within 50 s of the start. No seed lost a post. It has not been tried on real nodes.

**Cause.** Not traced. The scenario had passed 30 seeds before later changes shifted its random choices. [D2618](D2618-an-edit-shows-expired-posts-again.md) also suspects how a log's first block is treated. The judge may be wrong too.

**Why it is open.** No fix has been tried. Begin with `bin/verify sim --scenario expiry --seed 28 --nodes 3 --seconds 120 --trace`.

**Test.** `SimulateTest#soDoesExpiry` is marked, and runs the same seeds as before. While it is marked, another fault in that scenario fails no build.
