# T23. Stuck readers slow the replays of others

**Found by** a tester of the fix of [W14](W14-slow-clients-that-catch-up-fill-the-heap.md), on real nodes.

**How it showed.** 300 readers of one topic were stuck in their pages. A healthy plain subscriber of another topic, with 8,000 messages of 4 KB a second, never caught up and got `Gap EVICTED`.

**Cause.** While readers held much memory, every fetch of their node was for 4 KiB. A subscriber gains only if a page holds more than is published in a round trip.

**Fix.** Only a `Reader` holds pages, so only its pages shrink. If it shares a fetch with a plain subscriber, its part is cut to size.

**Test.** `SlowReplaysTest#stuckReadersDoNotSlowAPlainSubscriberOfAnotherTopic` failed before. On real nodes that subscriber was live after 2.8 and 1.2 s.

**What is left.** **Partly fixed.** A quick `Reader` on that node still gets small pages, and can fall behind a very busy topic until it is told of a gap. `SlowReplaysTest#norAQuickReader` is expected to fail.
The fix of W14 stays, since the node ran out of memory without it.

**What failed on the way.** Nothing was built for the rest. To let pages grow for a reader that was quick with its last would also let them grow for a slow client whose socket still has room. Such pages need a budget of their own.

**Cost.** While memory is short, readers that share a fetch each get a list of messages of their own.
