# T13. A light topic lost everything because of one longer post

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** A topic of 31 KB had nothing left after its neighbour had published 140 MB.

**Cause.** A topic's weight was its count of messages times the size of the newest. So a longer post went to the heavy ring, and its eviction took all before it. Posts of different sizes also left holes.

**Fix.** A log counts the bytes that it retains, and chooses its ring by those. It goes back to a lighter ring only at half the threshold.

**Test.** `LightTopicTest`, and the test of messages that differ in size in `TopicLogTest`.

**What failed on the way.** Nothing.

**Cost.** 8 bytes of heap for each retained message, shared with T5. Speed was not measured.

**Review.** By reading; nothing was found.
