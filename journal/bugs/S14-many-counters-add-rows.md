# S14. Beyond 100,000 counters on a node, each increment adds a row for ever

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** Two rounds over 101,000 counters left 202,000 rows.

**Cause.** `Tallies` forgot the oldest share, and the next increment opened a new one.

**Fix.** A share that has to make room lies dormant: the node keeps the dots of its first and newest rows (`DormantShares`). The next increment observes the counter anyway, and goes on from the total in that very row. A share that was closed for a reset never wakes, and one whose last increment was not acknowledged is forgotten as before.
A dormant share that a reset had closed from an older row kept its room for ever, so a node could reach the limit with few counters. The reset that removes its newest row now frees that.

**Test.** `ManyCountersTest`, which now also checks the counts. `DormantSharesTest#aShareThatTwoResetsHaveRemovedGivesItsRoomBack` was seen to fail without the second fix.

**What failed on the way.** Going on from whatever own row is observed was dropped on paper: a replica that lags may show an older row, or one of a share that was closed.
No other cure was built. Without the limit, the heap of a node that writes to very many counters would have no bound in place of the disks.

**Mended since.** The two dots lay on the heap, so there was a limit of 8 million, beyond which shares were forgotten as before. A dormant share now lies in the node's own store, with its total, and is looked up beside the increment's observation.
That also wakes a share whose last increment was not acknowledged. A note is void after a restart, and after any change of a note that may have failed. `ManyCountersTest` checks both. `DormantSharesTest` tested the limit, and went with it.

**Cost.** Beyond 100,000 counters, an increment of any other costs a look-up and a small write on its own node, which shares a sync. Not measured.

**Review.** By reading: a share wakes only from its newest row, and a reset closes it while it is dormant too. Nothing was found.
