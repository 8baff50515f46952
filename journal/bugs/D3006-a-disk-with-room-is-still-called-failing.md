# D3006. An idle node says that it cannot use a disk which has room again

**Found by** a model's test of full disks on real nodes, which saw it for up to 100 seconds. The cause was then shown in the simulator.

**Cause.** Only a write ends that state, and an idle node made none until its next sealing.

**Fix.** When a failing disk gets room again, the store writes one change that changes nothing. To try that every second would reopen the store each time, and so fail the reads that a full disk can serve.

**Test.** `RoomAgainStoriesTest`. It was not tried on real nodes.

**Cost.** One look at the free room for each batch while the disk fails. A disk that fails with room to spare still waits for its next write.
