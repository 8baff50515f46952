# T23. Stuck readers slow the replays of others

**Found by** a model review of the fix of [W14](W14-slow-clients-that-catch-up-fill-the-heap.md), on real nodes.

**How it showed.** 300 readers of one topic were stuck in their pages. A healthy plain subscriber of another topic, with 8,000 messages of 4 KB a second, never caught up and got `Gap EVICTED`.

**Cause.** While readers held much memory, every fetch of their node was for 4 KiB. A subscriber gains only if a page holds more than is published in a round trip.

**Fix.** Only a `Reader` holds pages, so only its pages shrink. If it shares a fetch with a plain subscriber, its part is cut to size.

A reader that was quick with its last page may have larger ones (`ProcessReader.budgetOfNextPage`). It may be a slow client whose socket still has room, so such pages have a budget of their own,
a quarter of the first. Those that have been quick with 1 MiB, which no socket hides, have a third budget of that size, so that a crowd of slow clients cannot use theirs up.

**Test.** `SlowReplaysTest#stuckReadersDoNotSlowAPlainSubscriberOfAnotherTopic` and `#norAQuickReader` failed before. On real nodes the plain subscriber was live after 2.8 and 1.2 s.
W14's crowd of 1,200 clients on real nodes still harms no bystander, whether they read nothing or 20 KB a second.

**What failed on the way.** Pages that grew step by step cost five more round trips. Both stories allowed 2 s, but their link delays each packet at random.
Over 13 seeds a plain subscriber's two pages took 1.4 to 2.2 s beside the stuck readers, and 1.5 to 2.2 s without any. So the stories also count the pages, two and three, and allow a second for each on their seed,
and `#neitherHasToWaitForItsPages` allows 200 ms on a link without delays. All three fail if the fix is taken out.

**Cost.** While memory is short, readers that share a fetch each get a list of messages of their own. Stuck readers can hold up to half as much again.
A quick reader's first page is small. If slow clients hold all of the second budget, its first MiB comes in small pages.
