# R2524. A node with a full heap keeps its clients for a minute

**Found by** a model's test of the chat's limits on real nodes, beside [S2523](S2523-watches-fill-a-small-heap.md).

**How it showed.** A node's clients got neither posts nor a signal for 6 to 55 s before it exited.

**Cause.** The JVM throws only when a collection frees too little for one allocation. Until then it collects nearly all the time, and the watch for stuck threads excuses each pause.

**Fix.** `HeapWatch` fails the node as out of memory if the heap was 85% full at every look for 4 s, and the JVM stood still to collect for over half of that time. One long collection that frees memory does not count, nor does a full heap that costs little.

**Cost.** A node that would have come through such seconds now restarts. It had lost its entities by then. Collectors that stall single threads in place of the JVM, such as ZGC, are not covered.

**Test.** `SmallHeapTest#itExitsIfItsHeapStaysFullThoughEachCollectionFreesALittle`.
