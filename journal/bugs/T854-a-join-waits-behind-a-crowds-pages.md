# T854. A join waits behind a crowd's pages

**Found by** the trace of [W708](W708-a-signal-comes-after-more-than-five-seconds.md).

**How it showed.** Members never got into the hot room of `BenchTest#everyKindOfEventMayOverlap`. After the heal, their joins ran out of time while they waited for the room's head.

**Cause.** A relay has one fetch open at a time, and a request for the head had every third turn. Each page took a second on that node, since its readers were catching up.
One member had another cause, in the benchmark's client. It sent its join to a session whose end it had been told of already, and waited for the answer until the run was over.

**Fix.** A request for the head waits for one page at most. The client takes a request to an ended session as closed at once, as it did with those that were open at the end.

**Test.** `FetchesTest#aRequestForTheHeadWaitsForOnePageAtMostAndPagesStillGetTheirTurns`. The client's case has none.

**Cost.** While joins never cease, pages get two fetches in five instead of two in three.
