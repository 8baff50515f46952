# D463. After a power cut, durable topics are opened again and again

**Found by** a power cut of [thirty machines](../thirty-machines.md). Two million rooms took 8 minutes to run again. Nothing was lost.

**Cause.** An opening reads its recent keys. A node runs 256 reads at once, and their 5 s included the wait in that queue. A room that gave up was opened anew, and joined the queue's end. One node's heap had the remains of 253,000 openings for 66,500 rooms.

**Fix.** The clock of a read of keys starts when the read does.

**Test.** None, and the power cut was not repeated. The cause is from a profile and from reading, so the gain is not measured.
