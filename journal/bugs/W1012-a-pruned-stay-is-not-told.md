# W1012. An unseen stay whose span has been pruned is not told

**Found by** a model's test of returning clients on real nodes.

**How it showed.** While a laptop was away, its user stayed in two rooms, made 210 further leaves, and joined one of the two again. The laptop got no post of those stays, no gap and no `left`.

**Cause.** A span was pruned after 200 later leaves, or once its posts had expired, and left no trace. The search took that for no stay.

**Fix.** Of each room, the last pruned span that may have had posts stays as a mark (`Pruning`). It is stored like a removal, so a client that has not come that far gets a gap. It is on disk before the span goes.

**Test.** `UnseenMembershipsTest#soDoesOneWhoseSpanHasBeenPruned` and `PruningTest`.

**Cost.** A user has up to 1,000 spans in place of 400, and each search and each leave reads them. Marks do not expire.

**What that left.** A user has marks of only 600 rooms, so an unseen stay is still not told once its user has left 600 to 1,000 other rooms that had posts. `PruningTest#everyRoomKeepsItsMark` shows that.

**Attempt: keep every mark.** In the case `very-old-stays` of `verify/cases/members`, a laptop misses 1,200 stays and then signs in three times. Each row is one run on real nodes.

| Marks | Rooms told at the first sign-in | At the second | At the third |
| --- | --- | --- | --- |
| At most 600 | 995 | 0 | 0 |
| No bound | 1,200 | 200 | 200 |

A client remembers 1,000 rooms, so it is told of the rest again at every sign-in. Each search and each leave would also read a set without a bound. That was not kept.

**What would do.** A gap must name its room, so the marks must all be stored, apart from the spans. And a client must bring the time up to which it has been told, which the protocol lacks: `since` is its first sign-in, and never advances.

**Second attempt.** It mends a part. If all 600 marks are taken and a client has missed the oldest, it may have missed stays whose marks have gone. Each room that waits for that search then begins with a gap, so a room that the user is in again has no silent hole. `UnseenMembershipsTest#aNewRoomBeginsWithAGapIfItsMarkMayHaveGone` failed without it. Most of those gaps stand for no post. A forgotten room that the user is not in at that search cannot be named, and stays untold.

**Closed** by the [cursor](../a-cursor-for-returning-clients.md). The record says up to which version it has forgotten stays. A client that is behind that gets a gap in each room that can be named, and `stays_forgotten` for the rest. One that keeps no cursor ignores that notice, and is promised only the last 600 rooms. `MissedStaysTest#andANoticeStandsForItIfNoGapCanNameTheRoom` replaces the marked test.
