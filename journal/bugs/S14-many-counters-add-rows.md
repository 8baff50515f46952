# S14. Beyond 100,000 counters on a node, each increment adds a row for ever

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** Two rounds over 101,000 counters left 202,000 rows.

**Cause.** `Tallies` forgot the oldest share, and the next increment opened a new one.

**Fix.** A share that has to make room lies dormant: the node keeps the dots of its first and newest rows (`DormantShares`). The next increment observes the counter anyway, and goes on from the total in that very row. A share that was closed for a reset never wakes, and one whose last increment was not acknowledged is forgotten as before.
A dormant share that a reset had closed from an older row kept its room for ever, so a node could reach the limit with few counters. The reset that removes its newest row now frees that.

**Test.** `ManyCountersTest`, which now also checks the counts. `DormantSharesTest#aShareThatTwoResetsHaveRemovedGivesItsRoomBack` was seen to fail without the second fix.

**What failed on the way.** Going on from whatever own row is observed was dropped on paper: a replica that lags may show an older row, or one of a share that was closed.
No other cure was built. Without the limit, the heap of a node that writes to very many counters would have no bound in place of the disks.

**Still open.** Beyond 8 million counters on one start of a node, shares are forgotten as before. `DormantSharesTest#aShareWakesHoweverManyAreDormant` shows that on `DormantShares` alone, and is marked as expected to fail. No test of a whole node is that large.

**Cost.** Up to 16 bytes of heap for each dormant share. In a shard that has any, a first increment reads all rows of its counter and not just one. Not measured.

**Review.** By reading: a share wakes only from its newest row, and a reset closes it while it is dormant too. Nothing was found.
