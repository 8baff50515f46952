# D2791. A flood writes its journal twice

**Found by** the gate's `flood`, and traced with four seats' stores alone on one disk.

**How it showed.** About 12 s into a flood, commits waited 400 ms with idle cores, for several seconds.

**Cause.** The disk that the nodes share slows down after a burst of some gigabytes. A third of that burst was zeros: a young node's journal grows to its full size in a flood, and filled each new segment in advance.

**Fix.** A journal that fills a segment within 125 ms makes no spares. Its files grow by their pages.

**Test.** `JournalTest#aJournalThatGrowsFastWritesNoZerosUntilItSlowsDown`.

**Cost.** Each sync of such a journal also writes the file's size, until the segments are used again. [Six writes](../six-writes.md#the-flood) has the figures.
