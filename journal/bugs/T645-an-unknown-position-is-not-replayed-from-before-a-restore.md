# T645. An unknown position is not replayed from before a restore

**Found by** a model's reading of its own fix, and shown in the simulator.

**How it showed.** A subscriber with a forged position got its `Gap`, and then only the present epoch. History had the earlier messages too.

**Cause.** The owner does not know a reader's limit. If that is in an unknown epoch too, the earlier epochs may lie before it, so the owner withholds them from all such readers.

**Fix.** The owner answers a position that it never gave with the oldest message of any epoch. The reader holds that page against its own limit, by the list of epochs from [T767](T767-a-second-restore-sends-a-subscriber-back.md).

**Test.** `RestoredTopicTest#aPositionOfAnUnknownEpochGetsAllThatIsRetained` failed before. It has limits in an earlier, the present and an unknown epoch.

**Cost.** A reader with such a position and a later limit fetches one page in vain.
