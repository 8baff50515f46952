# T24. A deeply nested message crashes the readers that replay it

**Found by** a model review of the fix of [W14](W14-slow-clients-that-catch-up-fill-the-heap.md), on real nodes.

**How it showed.** A chain of 98 to 100 records was accepted. Each `Reader` that fetched it died of `InvalidMessageException`.

**Cause.** The reader weighed each page, and weighing also checks the depth, to which a page adds three levels.

**Fix.** A page carries the weight that its relay has given it.

**Test.** `ReplayOfADeepMessageTest` in `node` failed before. On real nodes all depths up to 100 were delivered.

**What failed on the way.** Nothing.

**Cost.** `Update.Page` has one more field.
