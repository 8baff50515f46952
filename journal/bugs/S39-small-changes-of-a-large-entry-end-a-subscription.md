# S39. Small changes of a large entry end a healthy subscription

**Found by** a model review of the fix of [S20](S20-two-queues-count-messages-and-not-bytes.md), on real nodes. That fix brought it in.

**How it showed.** A process subscribed to a map of sets. One entry had 50,000 elements, and gained 100 a second. In three runs of three the subscription ended as "128 MiB behind", when it was 23 to 52 small adds behind.

**Cause.** A change that waited was charged for every row of its entry, before and after. But it shares nearly all of those with the mirror and with the other changes.
Since the fix of C8, the worker also checked every row of the entry again for each change.

**Fix.** A change is charged for the rows that came and went, and four bytes for its reference to each other row. Only the rows that came are checked.

**Test.** `HeavyBacklogsTest#smallChangesOfALargeEntryDoNotEndASubscription`, which failed without the fix. In the review's two cases on real nodes, the subscriber now had the last value 98 and 41 ms after the last acknowledgement.

**What failed on the way.** Nothing.

**Cost.** None that we know of. The references are real memory, so a subscriber that is about 330 changes of such an entry behind is still ended, and told why.
