# T2094. One slow replica fills the windows of all owners

**Found by** the samples of run 12 on [thirty machines](../thirty-machines-with-volumes.md).

**How it showed.** After the loss of a zone, many groups need all their remaining seats. One survivor was short of cores. The owners' commits waited 2 to 4 s for it, some were given up with their names, and a node had 17,000 requests open, which closed its door to all.

**Cause.** An owner admitted requests to topics with late replicas until half a second of its whole rate was in flight. For a seat that a sixth of the topics need, and that takes a third of that, this is nine seconds of work.

**Fix.** From a wait of 0.6 s at a topic's replicas, a shrinking part of its requests is admitted, and none from 1 s on.

**Test.** `OwnerAdmissionTest#oneSlowReplicaStaysBusyAndItsCommitsEndLongBeforeTheyAreGivenUp`.
