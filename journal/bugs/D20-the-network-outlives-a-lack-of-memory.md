# D20. A node whose network runs out of memory goes on, and says that it is live

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** With 3 MB of direct memory, a node closed and dialled its connections for minutes. A third of its writes were `Unknown`, and `/live` and `/ready` answered 200.
[D15](D15-a-node-runs-out-of-direct-memory.md) refuses so small a limit, but an application that uses Netty too can take all of a larger one.

**Cause.** Netty catches every error, and the transport took an `OutOfMemoryError` for the failure of one connection. One in a task or a timer was only logged, and one in a write was not looked at.

**Fix.** The transport notes it in all four places. `StallWatch` sees that at its next look, and the node fails as for a full heap.

**Test.** `DirectMemoryTest.aNodeWhoseNetworkIsRefusedMemoryFails` failed without the fix. It provokes the error in a read only.

**What failed on the way.** The first test filled the JVM's direct memory, to no effect: Netty counts its own apart, against the same figure.

**Cost.** One refused allocation on the network's thread now ends the node, even if the want would have passed. Each task and each write has one more small step, which was not measured.
