# D1260. When all seats are behind, every commit goes to all five

**Found by** runs of dense nodes at `b09d7e51`, and by reading. See [the loops of the logs](../steady-logs.md).

**How it showed.** On thirty machines there were 5.0 requests for each accepted post, once commits took 500 ms. The stores never caught up.

**Cause.** A round asked all seats after 500 ms at the latest, however long rounds usually took. A read asked one more seat each 250 ms.

**Fix.** A late seat is replaced only within `HedgeBudget`, and only by one that is not late itself. A seat that has stalled is always replaced.

**Test.** `SteadyStoriesTest#whenAllSeatsAreBehindCommitsAreNotSentToAllFive`.
