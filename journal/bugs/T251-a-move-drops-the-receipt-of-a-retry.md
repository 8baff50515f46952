# T251. A move drops the receipt of a retry

**Found by** seed 63 of the scenario `durable-topics`, before any release had [durable topics](../durable-topics.md).

**How it showed.** A retry that an entity handled just before it moved was `Unconfirmed`, although nothing had failed.

**Cause.** Receipts leave in order, from a queue. A move waits only for messages, and a retry publishes none. Closing the topic then failed all that was queued.

**Fix.** Closing fails only what is not on disk.

**Test.** `DurableStoriesTest#aRetryJustBeforeAMoveIsAnswered`.
