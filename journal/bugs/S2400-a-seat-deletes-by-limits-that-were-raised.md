# S2400. A seat deletes by limits that were raised while it was away

**Found by** a model's test of the store on real nodes.

**How it showed.** Topics were told to keep a day while two nodes were cut off. Those deleted by the old age when they came back, `status` said that all was well, and one lost disk then emptied up to 12 topics of 60. A node that was paused during a raise of the kind did the same. Spares that had missed a raise told readers that kept posts had expired.

**Cause.** A seat deleted by the head and the rules that it had, however old they were, and at every read. [S630](S630-a-raised-retention-does-not-hold-for-quiet-topics.md) had mended that for a kind's limits on a node that is cut off. A topic's own limits and its export mark are in its head, which nobody confirmed.

**Fix.** `ExpiryPasses` notes the time, gets the heads from a majority, and has most members confirm the rules. Only then does it delete. A read deletes nothing, and hides what has expired by the reader's own head. See [who may delete](../who-may-delete.md).

**Test.** Four stories of `ExpiryStoriesTest` failed before: a cut, two pauses and the spares. The simulator's `expiry` draws such runs. The case `retention/raised-limit-in-a-cut` is on real nodes.

**Cost.** Each expiry costs a look-up on a majority, and each pass a question to all members. A shard deletes nothing while most of its seats are away. Copies that 0.1.0 has wrongly deleted are no longer fetched again.
