# N1284. Slow look-ups ask every replica, and a crowd retries as often as one

**Found by** listing [the loops](../slowness-makes-no-work.md#every-loop).

**Cause.** A live look-up asked a second replica after 5 ms and all after 50, also when all were slow. A retry's pause ended at 200 ms however many were waiting, and a relay's at half a second.

**Fix.** Both hedges take from a `HedgeBudget`. Without it a look-up asks all after a second. A crowd's pauses grow to a second, and its relays' to two.

**Test.** `CrowdsTest#lookUpsThatAreAllSlowAskFewMoreReplicas` asked 6,000 questions for 2,000 names, and `#aCrowdThatKeepsFailingTriesLessOftenThanOneAlone` tried 8.7 times a second. The relays' pause has no test.

**Cost.** In the first second of a silent death, live look-ups beyond 256 and a tenth wait up to that second.
