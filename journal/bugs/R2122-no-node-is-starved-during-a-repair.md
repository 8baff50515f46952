# R2122. No node counts as starved during a repair

**Found by** the tenth run on thirty machines. After the zone, node 2 lost three to five cores to its host for 15 s with its queues at 140 to 500 ms, kept its 94,000 rooms, and then lost its streams.

**Cause.** A node that is catching up may be behind with idle cores, so it was never called starved. But every survivor is catching up for a minute and a half after each death.

**Fix.** That excuse ends when the host takes a fifth of the cores.

**Test.** `HealthTest#oneThatIsCatchingUpYieldsOnlyIfItsHostTakesItsCores`, which fails without it. Whether a yield would have saved that node is not known.
