# S37. When many subscriptions to the entries of one map end, a home stalls

**Found by** a model review of shared state, on real nodes.

**How it showed.** 100,000 processes each subscribed to their own entry of one map, and the subscriptions were closed. Writes to other keys then had their outcome after up to 80 s. The death of such a node stalled a healthy home too.

**Cause.** The feeds of a key were a singly linked list, which `Feeds.drop` walked for each of them.

**Fix.** The list is linked both ways.

**Test.** `ManyFeedsTest`, which was seen to fail without the fix.

**What failed on the way.** Nothing.

**Cost.** One more reference in each feed. Each change of a key still visits all its feeds.
