# T22. A slow reader loses the rest of its page

**Found by** a model review of the fix of [W15](W15-a-slow-replay-holds-up-live-rooms.md), on real nodes.

**How it showed.** A client came back after 50 or 55 s, 100 posts behind, and read 16 KB a second. It got 68 to 81 posts and a `gap`. Before that fix it got all.

**Cause.** After 0.2 s a reader dropped the rest of a page and fetched it again, in small pages. By then the owner had evicted it.

**Fix.** The reader puts the rest at the end of its own mailbox, and the fetch stays open meanwhile. Pages no longer shrink to what a reader gets through in 0.2 s.

**Test.** `SlowReplaysTest#aReaderGetsAllOfAPageThatIsEvictedWhileItReads` failed before. On real nodes the client now got all 100 posts, in 3 runs of 3.

**What failed on the way.** Nothing.

**Cost.** The rest counts in the mailbox for as much as its whole page. If the mailbox has no room for it, it is fetched again as before.
What lies beyond the page must still be retained when the reader gets there, and pages are small on a node that is short of memory ([W14](W14-slow-clients-that-catch-up-fill-the-heap.md)).
