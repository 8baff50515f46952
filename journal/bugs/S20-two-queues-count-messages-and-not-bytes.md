# S20. What waits for a group's members or for a slow subscription is counted in messages, and not in bytes

**Found by** going through [the queues and their bounds](../locks-and-bounds.md), by reading.

**How it showed.** A node that could not fetch a group's members took 1,000 messages of 1 MB for it, and would have taken 10,000. A subscription whose `toMessage` was stuck
kept 200 changes of 1 MB, and would have kept 100,000. Either can fill the heap; we did not run them that far.

**Cause.** `Audience` and `Subscriber` bounded only the length of their queues.

**Fix.** Each also has a mailbox's 128 MiB. Past that, `publish` fails with `StateUnavailableException`, and the subscription ends and says why. A change counts with the rows that came and went; at first it counted more, which was [S39](S39-small-changes-of-a-large-entry-end-a-subscription.md).

**Test.** `HeavyBacklogsTest`. Both of its tests failed without the fix.

**What failed on the way.** Nothing.

**Cost.** Eight bytes for each subscription, and one small object for each change that waits. Not measured.

**The second fix.** No budget covered all of a node's groups and subscriptions together. Now `Backlogs` gives them a 32nd of the heap, and 1 GiB at most. One may grow only to three times the room that is left, so the largest is refused first. A change that many subscriptions hold counts once. `HeavyBacklogsTest#allGroupsTogetherHaveABoundToo` failed without that, and `BacklogsTest` has the rule.

**Its cost.** On a heap of under 6 GiB, a stuck subscription ends before it is 128 MiB behind. The share comes from that of the [stored keys](D2031-stored-keys-outgrow-the-heap.md), which now have a file.
