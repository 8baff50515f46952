# D890. `status` allows a restart that stops all posts

**Found by** a model's test of the fixes of quorums.

**How it showed.** With three nodes left of five, `status` had no problem. A restart of one then stopped every durable post until it was back.

**Cause.** Since D601 such a cluster needs all three disks, and `ClusterSurvey` did not look at that.

**Fix.** It is a problem, if the cluster uses logs. The text says to add a node, and to drain it again if three are wanted.

**Test.** `RiskOfDownTest#statusAllowsNoRestartOfTheThreeThatAreLeftOfFive`.

**Cost.** `status` exits with 3 until a fourth node has joined.
