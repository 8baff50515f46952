# D961. A node whose protocol runs out of memory does not exit at once

**Found by** a model's test of restores on real nodes, once.

**How it showed.** An `OutOfMemoryError` came on the thread of the protocol `state`. 30 s later the JVM still ran, in spite of [D780](D780-a-server-with-a-full-heap-never-exits.md).

**Cause.** Only the watch for stalls could say that memory had run out. What a protocol threw was an ordinary failure, so the node closed its parts in order, that watch first, and no later lack of memory changed that. Reporting the failure also takes memory, for a line of the log and a thread: here 10 s passed before the node said that it was stopping.

**Fix.** Any failure whose cause is a lack of memory halts the JVM. So does a lack of memory while a node that has failed closes its parts. A protocol's thread first sets a flag, which takes no memory, and which the watch reads four times a second.

**Test.** Three cases of `OutOfMemoryExitTest` fail without the fix. They throw the error in a heap that has room. The flag has no test, and the case was not repeated with a full heap.

**Cost.** Shutdown hooks do not run in these cases either.
