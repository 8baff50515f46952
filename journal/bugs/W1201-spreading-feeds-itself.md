# W1201. Spreading revisions feeds itself

**Found by** a model's run of seven nodes of one core, on the new [records](../one-record-for-each-user.md). It was in no release.

**How it showed.** A set-up of 14,000 users took 157 s. Each node sent 2.8 GB, and was still saturated a minute later, with its store idle. The profile was all `Grantor` and `Revocation`.

**Cause,** by reading. Lateness made more work in four ways:

- Each renewal was answered with up to 4,096 revisions that the lessee had not noted, although they were on their way. A lessee whose lease has run out renews ten times a second.
- A batch that took over 4 s was spread again, and each seat passed it on again.
- A revocation asked for a recount every 100 ms, whether or not the last was answered.
- A node began a revocation every millisecond for each set of seats, however many were open. In a large cluster most carried one revision.

**Fix.** A grantor sends revisions again only after twice the lessee's last lag, and then ever more seldom. It drops a revision that it is passing on already. An open recount is repeated once a second. A node has one batch under way for each set of seats (`Batches`), so batches grow as answers slow down.

With that the same workload was set up in 37 s on a quiet machine, and passed its audit. The leases fell to about a tenth of the profile, but seven nodes on four cores still did not finish their set-up in 150 s. Thousands of writes of lists ran out of time in shared state and were made again, and so were their joins. A clerk now has at most 32 rooms' new members open. It also refuses a join at once if that user's last write of a list has been open for 2 s, since a repeat costs as much as the first and could only wait.

**Test.** `ClerkTest#aJoinThatIsRepeatedBehindASlowListMakesNoMoreWork`, and `SimulatedMembershipsTest#aNodeThatIsLateIsNotSentTheSameRevisionsOverAndOver`. The pause before a resend has no test of its own.

**What was left.** Seven nodes that share four cores had still not finished that set-up when they were stopped after two minutes, and their streams kept ending as too slow. `b09d7e51` takes 78 s there. Grants of 512 revisions did no better, and were not kept. Each revision still travels from each of five seats to every node, and a join is answered before it is spread, so nothing slows a `preload` down to the pace of the leases.

**Cost.** Under load a leave waits for one more revocation.

**At thirty nodes.** `zone-in-repair`, with one core a node, did not finish its set-up in 240 s on a quiet machine, where `b09d7e51` takes 38 s. [The gate's page](../the-gate-with-durable-posts.md#the-last-runs) has the queues.

**Second fix.** [A revision goes only to the nodes that hold its user](../leases-for-holders.md), and joins [take turns](W1460-repeated-joins-crowd-out-the-rest.md). `zone-in-repair` passes. The test is `SimulatedMembershipsTest#aNodeThatDoesNotHoldAUserNeitherHearsOfItNorHoldsItsChangesUp`.
