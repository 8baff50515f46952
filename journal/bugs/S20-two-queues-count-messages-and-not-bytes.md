# S20. What waits for a group's members or for a slow subscription is counted in messages, and not in bytes

**Found by** going through [the queues and their bounds](../locks-and-bounds.md), by reading.

**How it showed.** A node that could not fetch a group's members took 1,000 messages of 1 MB for it, and would have taken 10,000. A subscription whose `toMessage` was stuck
kept 200 changes of 1 MB, and would have kept 100,000. Either can fill the heap; we did not run them that far.

**Cause.** `Audience` and `Subscriber` bounded only the length of their queues.

**Fix.** Each also has a mailbox's 128 MiB. Past that, `publish` fails with `StateUnavailableException`, and the subscription ends and says why. A change counts with the rows that came and went; at first it counted more, which was [S39](S39-small-changes-of-a-large-entry-end-a-subscription.md).

**Test.** `HeavyBacklogsTest`. Both of its tests failed without the fix.

**What failed on the way.** Nothing.

**What is left.** The bounds hold for each group and each subscription, and no budget covers all of a node's together. A group holds its messages for 5 s at most.

**Cost.** Eight bytes for each subscription, and one small object for each change that waits. Not measured.

**Still open.** `HeavyBacklogsTest#allGroupsTogetherHaveABoundToo` is marked.
