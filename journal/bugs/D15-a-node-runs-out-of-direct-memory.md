# D15. A node starts with more retention than the JVM allows direct memory, and its topics fail under load

**Found by** going through [the buffers and their bounds](../locks-and-bounds.md), by reading.

**How it showed.** A node with `-Xmx256m` and `retention-mb=512` started without a word. After 255 messages of 1 MiB, each further one crashed the topic's process with `OutOfMemoryError`, and was `Unconfirmed` after 3 s.
By the code, a small `-XX:MaxDirectMemorySize` does the same with the default settings, and also fails the store of shared state.

**Cause.** Topics and shared state take direct memory as they fill, and never give it back. Nothing compared their budgets with the JVM's limit, which is the heap's size unless it is set.

**Fix.** `NodeBuilder.start` refuses unless the limit has room for both budgets and 16 MiB more. The error names the need, the limit and the two ways out.

**Test.** `DirectMemoryTest`. Two of its three tests failed without the fix, and the third is their control.

**What failed on the way.** Nothing.

**What is left.** The application, and other nodes in the same JVM, share the limit and are not counted. The 16 MiB are an estimate.

**Cost.** A node with a heap of under 55 MiB, or a small limit, no longer starts until `-XX:MaxDirectMemorySize` is raised, even if it would never have filled its budgets.
