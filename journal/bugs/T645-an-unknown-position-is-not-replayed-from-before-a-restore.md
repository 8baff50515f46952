# T645. An unknown position is not replayed from before a restore

**Found by** a model's reading of its own fix, and shown in the simulator.

**How it showed.** A subscriber with a forged position got its `Gap`, and then only the present epoch. History had the earlier messages too.

**Cause.** The owner does not know a reader's limit. If that is in an unknown epoch too, the earlier epochs may lie before it, so the owner withholds them from all such readers.

**Fix.** None yet. A fetch would have to say whether its reader has a limit.

**Test.** `RestoredTopicTest#aPositionOfAnUnknownEpochGetsAllThatIsRetained`, marked.

**Cost.** None.
