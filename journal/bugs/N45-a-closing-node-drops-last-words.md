# N45. A closing node drops the last words of supervised processes, and signals no loss

**Found by** a model review of processes and names, on real nodes with no fault.

**How it showed.** Sessions said goodbye in `onStop`, by a name that was not cached, and their node got SIGTERM. Up to 47 of 50 rooms never got that, and their monitors gave `SHUTDOWN`.

**Cause.** The node waited for last sends only before it stopped its processes. Those of the stop hooks were failed as the names closed, and the watching nodes were then told that all sends were over.

**Fix.** The node waits again once the supervised processes have ended, for a second at most. If a send is still dropped, no node is told that all are over, so a receiver that watches the sender gets `NO_CONNECTION`.

**Test.** `LastWordsOfAClosingNodeTest` and `UnfoundHolderTest#lastWordsThatAClosingNodeDropsAreSignalledAsLost`, which failed without the fix. In the review's three restarts of a real node, all 150 goodbyes now arrive before their `Down`.

**What failed on the way.** Nothing.

**Cost.** Closing can take a second longer.
