# C2611. Bursts that nothing paces end streams or fill the heap

**Found by** a model's reading of the journal. Each was what an earlier page said that its fix had left.

| Remainder | State |
| --- | --- |
| Many senders pass the check for room together, and end a slow stream ([C10](C10-many-senders-overflow-a-healthy-stream.md)) | Marked, for those that wait behind a look-up: [N65](N65-a-burst-of-waiting-messages-ends-a-slow-stream.md) |
| The messages of groups and subscriptions have no common bound | Marked, for groups: [S20](S20-two-queues-count-messages-and-not-bytes.md) |
| Large saved values are opened again and again on slow links ([S768](S768-openings-are-given-up-on-slow-links.md)) | It did not show. `SlowRecoveryStoriesTest#theLargeValuesAreAllLoadedWithinAMinute` passes. The case on real nodes was not run again |
| A node exits if its warden of leases overflows five times in a minute | The node now stays: [W2062](W2062-the-end-of-a-warden-ends-its-node.md) |
| A starved node's clerk moves only once it has caught up ([W2060](W2060-a-slow-node-holds-up-everybodys-joins.md)) | A `moveTo` has a last try after 15 s without progress. A node that stays behind is [L2600](L2600-a-node-stays-behind-after-a-surge.md) |

**Cause.** Work is bounded by its count and not by its bytes, and a full queue ends the stream. The receiver should grant credit in bytes, and a sender without credit should wait. That has not been tried.

[D2522](D2522-a-crowd-of-record-reads-ends-its-node.md) bounded the reads of records, and says what it left.
