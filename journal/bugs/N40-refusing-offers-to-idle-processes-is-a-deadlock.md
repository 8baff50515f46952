# N40. A pipeline deadlocks when a nearly full node refuses offers to idle processes

**Found by** a model review of the cure of [N37](N37-one-offer-each-fills-a-node.md), on real nodes with no fault. That cure brought it in.

**How it showed.** 1,000 busy workers had ten shared messages of 21 KB waiting, and offered their results to an idle sink. None of 11,000 results passed in 10 s. Before the cure all passed in under 0.4 s.

**Cause.** Past three quarters of the budget even an empty mailbox refused. The workers held the mail, and could shed it only by offering. The estimate also counts a shared message in every mailbox.

**Fix.** That cure was undone. The [second](N37-one-offer-each-fills-a-node.md) exempts idle receivers, and goes by a census.

**Test.** `OffersDoNotDeadlockTest`, which the model review wrote against the cure, and which failed with it. On real nodes all 11,000 results now pass in 0.4 s.

**What failed on the way.** Nothing.

**Cost.** None now.
