# S2523. Watches fill a small heap

**Found by** a model's test of the chat's limits on real nodes.

**How it showed.** 2,000 clients watched 200 users each. Their node filled its 256 MB and exited, and they went on to kill the next.

**Cause.** A watch takes a kilobyte. The chat allowed a node 500,000 and the library a million subscriptions, whatever its heap.

**Fix.** The floors are gone. A node has a subscription for each 4 KiB of its heap, and the chat uses half of those for watches.

**Cost.** Below a heap of 4 GiB, a node refuses watches and subscriptions sooner than it did: with 2.4 GB, at 300,000 watches.

**Tests.** `SmallHeapTest#aCrowdWithinTheLimitsDoesNotEndIt` has the library's bound. Only the case `conversations/watches-fill-the-heap` has the chat's.
