# W642. Requests for history fill the heap

**Found by** a model's stress test on real nodes, at `3cbd999b`.

**How it showed.** 6,000 clients within all limits asked for history. Their node ran out of its 256 MiB.

**Cause.** Each session could hold a page while it waited for its turn or its client, and nothing bounded the node's pages.

**Fix.** A page is cut to its client's size at once, and waits in `WaitingPages`. Beyond 64 MiB, or a sixteenth of the heap, the oldest are dropped, and their requests are answered `overloaded`. Refusing the newest lost, since stalled clients would have denied history to all others.

**Test.** `StalledHistoryReadersTest`.

**Cost.** A dropped page was read in vain.
