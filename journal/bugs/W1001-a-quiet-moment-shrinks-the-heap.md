# W1001. A quiet moment shrinks the heap, and a busy node then collects without a break

**Found by** a profile and the collector's log of the workload of `BenchTest#everyKindOfEventMayOverlap`.

**How it showed.** A tenth of each node's one core went to the collector, and to the checks of compiled code that follow each collection. One node began to mark its heap ten times in 40 s.

**Cause.** Loading classes set off a collection while the heap was nearly empty, and G1 then shrank it from 256 MB to 60. It had grown only to 150 MB after 40 s, so it was always nearly full. Nodes with a fixed heap, as in a container, were not affected.

**Fix.** `collector.options` lets the heap never shrink, and has no collection made for the first 256 MB of classes. The collector's threads then used about 3 s in a run instead of 11.

**Test.** `CollectorOptionsTest`. With the old options its heap is 17 MB.

**Cost.** A node of the chat gives no heap back to the system. In that workload its peak is 413 MB instead of 308 to 334.
