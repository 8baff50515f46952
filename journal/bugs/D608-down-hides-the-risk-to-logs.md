# D608. `down` hides the risk to the logs of a cluster of three

**Found by** a model's test of the operator's commands on real nodes, at `3cbd999b`.

**How it showed.** One of three nodes was paused during 80 confirmed posts and saves. The other two crashed. `down` said that every shard had another home which had caught up, and then gave up the only copies.

**Cause.** It warned only if three seats were away, although two of three acknowledge.

**Fix.** It asks `Roster.mayBeAllCopies`, as the record of a loss does. Its sentence about homes says that it is about shared state. A node without a view also says that data may be lost.

**Test.** `RiskOfDownTest#twoOfThreeMayHaveTheOnlyCopiesOfALog` failed before.

**Cost.** None.
