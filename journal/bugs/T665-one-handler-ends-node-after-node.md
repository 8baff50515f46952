# T665. One handler that publishes 78 MB ends node after node

**Found by** a model's test of the log.

**How it showed.** An entity with saved state published six messages of 13 MB. Its node exited with 70. From a reminder, the next node did too, without end.

**Cause.** All that a handler stages becomes one block. Nothing bounded it, and above 72 MiB the send threw on the log's thread.

**Fix.** `WriteBudget` bounds a handler by the heap, to 64 MiB at most, and `publish` throws beyond that. With the 4 MiB that a topic may have pending, a block always fits a frame. A handler that stages over 256 KiB takes its whole allowance from the node first, or waits for it. Splitting the block lost, since the handler would not be atomic.

**Test.** `HandlerWritesTest#oneThatPublishesTooMuchThrowsAndLeavesRoomForTheNext`.

**Cost.** A handler that publishes more must go on in another. Up to a heap of 2 GiB, large handlers of one node run one at a time.
