# R2120. A drain ends before a node that has just returned serves its seats

**Found by** `RollingRestartTest`, twice, on crowded cores. A node took 8 and 17 s to start, and the next one drained and stopped meanwhile. Names were lost.

**Cause.** A drain waited only for the node's own work to leave. A group of three then had one seat that served, and the starting node could not merge without a majority. The manual asks for `status --wait` between two nodes, but nothing enforced it.

**Fix.** A starting node says so on each stream, and says when it serves. A drain waits, for 30 s at most, while one of its groups has a majority without it only if the starting nodes are counted. It does not wait for a node that is away, since all may be stopping.

**Test.** `HealthTest#aDrainWaitsForAStartingPeerWithoutWhichAGroupHasNoMajority` and `butNotForEverNorForOneThatIsAwayOrNotNeeded`, and `DrainBesideAStartTest` with three real nodes. All fail without the wait.
