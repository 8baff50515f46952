# W855. Saturated cores leave the deadlines little margin

**Open.** It is a case of O4.

**Found by** the trace of [W708](W708-a-signal-comes-after-more-than-five-seconds.md).

**How it shows.** `BenchTest#everyKindOfEventMayOverlap` has ten cores and, with the one that joins, six nodes. So each node gets one core, and saturates it. Its slowest signal usually comes 3.6 to 4.8 s after the post. On a machine with a load of 80 to 110, and before [W853](W853-a-node-that-is-behind-does-work-that-can-wait.md) was mended, one came after 5.01 s, and subscribers saw writes up to 3.6 s after the heal.

**Cause.** The audit counts from when a post fell due. The post of that late signal waited 2.3 s on a cold node, and was published 0.7 s into a cut. The signal came 2.7 s later. A profile of such a node is flat.

`BenchTest#aPartitionIsSignalledAndMended` once had 39 failed posts on busy cores, of 25 allowed. Most were refused as `overloaded` until their 10 s were over, 2 to 4 s after the heal. [W851](W851-a-recovery-runs-as-live-work.md) fits that, but is not proved to be its cause.

With one core a node instead of its two, that workload had 4 and 6 failed posts after the fixes, and 46 and 16 in alternate runs without them. While a build shared one node's core it had from 2 to 126, nearly all on that node, and once a signal after 5.19 s.

**Fix,** in part. A node that sheds load refuses a post that has waited for half a second, instead of a whole one. Before that, one more run had a signal after 5.37 s, for a post that took 3.6 s to be answered.

[W1001](W1001-a-quiet-moment-shrinks-the-heap.md), [R1000](R1000-a-worker-without-a-core-is-taken-for-stuck.md) and [S413](S413-hints-never-end-under-load.md) took more work off those cores. In three runs without their fixes, one of them profiled, the slowest signal came 3.6, 3.7 and 4.6 s after its post, and 144 to 528 posts failed. In three with them it came after 3.2, 3.4 and 3.7 s, and 5 to 257 failed. Noticing the cut takes 3.15 s of that.

**Test.** `LateRoomsTest#anOverloadedNodeRefusesAPostThatHasWaitedHalfASecond`. `SlowPostInACutTest` is marked. A hook holds a post for 3.6 s in place of a saturated node, and then a cut begins. The client beyond it was told 6.8 s after the post.

One run for [L931](L931-sign-ins-are-slow-after-lost-packets.md) showed it with lost packets too: a post was answered after 3.8 s, and signalled after 5.05 s.
