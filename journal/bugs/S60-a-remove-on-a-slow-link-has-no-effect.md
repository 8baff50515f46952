# S60. An acknowledged remove on a slow link has no effect

**Found by** a check of `54a85b3e` from outside, on real nodes.

**How it showed.** One node added an element, and after the acknowledgement another removed it. With a round trip of 0.5 s to the remover, 8 of 18 elements stayed.

**Cause.** An observation gave up on nodes that took over 150 ms. A remover that was a home, and had yet to get the add, observed only itself. An answer that said "no room" was left out in the same way.

**Fix.** A removal waits for every replica whose stream is open, and is refused after 4 s. A `set` may do without one. See [waiting for slow replicas](../waiting-for-slow-replicas.md).

**Test.** `SlowRemovalsTest`.
