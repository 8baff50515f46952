# T28. A complete list lacks a subscriber whose node stalls just after its crash

**Found by** a model review of the fix of T26, on real nodes.

**How it showed.** A kept subscriber was killed, and 0.1 s later its node was paused for 2.3 s. For almost 4 s, lists lacked it and said that they were complete.

**Cause.** A relay stands in for an absent subscriber for 2 s. After that, only one that had moved had to be found elsewhere. A crashed one was forgotten before its node could say that it was late.

**Fix.** A list is not complete until 6 s after a crash either, unless it has found the subscriber.

**Test.** `ListingInARecoveryTest#whileItsNodeStallsAfterItsCrash` failed without the fix. In the review's story on real nodes, the lists that lack it now say that they are incomplete.

**What failed on the way.** The first test used a kind with a backoff, and passed without the fix.

**Cost.** A named subscriber that crashes and never returns keeps its topics' lists incomplete from 2 to 6 s after that.
