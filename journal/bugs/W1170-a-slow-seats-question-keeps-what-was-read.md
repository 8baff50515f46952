# W1170. A slow seat's open question keeps what was read

**Found by** a model's rerun of the stress test behind [W642](W642-requests-for-history-fill-the-heap.md), on real nodes.

**How it showed.** 6,000 clients asked for history on a node with a heap of 256 MiB. It ran out of memory after about 60 s, in 4 runs of 4. That is how long topics retain posts in memory, and later pages come from the disks.

**Cause.** A read passes over a slow seat, whose question stays open for as long as that seat keeps answering others. The question kept its `QuorumRead`, that kept its goal, and the goal led to the read's future with all its blocks. No budget counts a read that has ended. In a heap dump, 193 MB were blocks of such reads.

**Fix.** A `QuorumRead` lets go of its goal when it is over, as it already did of its replies. Listings, repairs and reminders ask through the same class.

**Test.** `QuorumReadTest` failed without the fix. With it the case passed twice, under load for 90 s and for 180 s. In the longer run 47 to 88 MB were left after each full collection. The case with stalled readers passed once.

**Cost.** None. By reading, nothing bounds the number of questions that wait at a slow seat, but each is small now.
