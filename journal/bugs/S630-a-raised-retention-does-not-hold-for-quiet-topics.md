# S630. A raised retention does not hold for quiet topics

**Found by** models' tests of deploys on real nodes, at `3cbd999b`.

**How it showed.** `withAge` was raised from 75 s to a day on all nodes. At 75 s every topic that nobody had opened since lost all its messages. A lower age or size on one node deleted on all disks.

**Cause.** The limits were copied into a log's head at each opening, and the seats went by that copy. So did the sweep that removes abandoned logs.

**Fix.** The nodes tell each other their limits, and a seat deletes by the longest. See [who may delete](../who-may-delete.md).

**Test.** `RetentionStoriesTest`, the five tests marked S630.

**Cost.** Nothing is deleted while most nodes are out of reach, or of a kind that no node declares. After a start, a node reads the head of each log with records once more.
