# S19. A crowd that publishes to a group blocks the thread of shared state

**Found by** going through [the locks of the protocols' threads](../locks-and-bounds.md), by reading.

**How it showed.** On three cores, 1,000 virtual threads published to one group while a process kept joining and leaving it. The thread of shared state was `BLOCKED` in 27 of 200 samples.
That thread serves every read and write of the node. We saw no write fail of it.

**Cause.** As in [C11](C11-a-crowd-blocks-the-networks-thread.md). Each `publish` took the monitor of the group's `Audience`, and so did the protocol for each change of the members.
Under that monitor a sender also weighed its message, and queued at the monitor of all subscriptions.

**Fix.** Both are now a `GatedLock`. Weighing, following and completing futures happen outside it.

**Test.** `CrowdAtAGroupTest` failed without the fix, as above. The lock of the subscriptions has no test of its own: the protocol takes it only when a subscription fails.

**What failed on the way.** The test passed without the fix at first, because its lone node refused the joins.

**Cost.** A second lock for each `publish`, `subscribe` and `close`. Not measured.
