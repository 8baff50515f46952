# S2850. A former seat brings back a post that an erasure found expired

**Found by** a sweep of the simulator's `expiry`, in one of 600 seeds.

**How it showed.** A home was away for so long that it lost its seat. A post expired on the others, and an erasure found nothing. The limit was raised, the node took a seat again with its old disk, and the post was back.

**Cause.** The fix of [S2402](S2402-an-erasure-misses-what-an-absent-seat-keeps.md) spared the cut if no seat had the post. It asked only the seats of that moment.

**Fix.** An erasure that passes over expired records always has them cut (`Tip#doubtIn`). The question to all seats is gone, with 110 lines.

**Test.** `ExpiryStoriesTest#andForAFormerSeatThatReturns`.

**Cost.** A scan starts each topic that has newly expired messages, for one commit, also while no seat is away. That is at most one opening for each block that was ever written. It saves five questions for each later scan of that topic.

**What lost.** A seat that returns could take over the others' floors before it serves. That needs a stored mark for each shard, a question for each name, and a rule for readers meanwhile. An opening could still take the old head's block from it, before any repair. It was not built.
