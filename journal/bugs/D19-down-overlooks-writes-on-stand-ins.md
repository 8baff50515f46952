# D19. `down` says that nothing is at stake, although the nodes have the only copies of writes

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** A zone of three nodes was cut off, acknowledged five adds, and lost its power. `down` said that each of their shards had another home in reach, and once they were removed, that they stored no shard.

**Cause.** It counted only homes. Any three nodes can acknowledge a write in place of its homes.

**Fix.** It also warns that writes may be lost whenever the silent members and the listed former ones are three or more, and names them.

**Test.** `RiskOfDownTest.threeNodesThatAreHomeToNothingMayStillHaveTheOnlyCopiesOfAWrite`, which failed without the fix.

**What failed on the way.** Nothing.

**Cost.** It also warns of three machines that died one by one and hold nothing alone.
