# D2032. A repair that is written late hides a later gap

**Found by** a model's reading of `Entries`. It was on the trunk for under an hour, and never released.

**Cause.** When a draft was written, each repair in it told memory once more that its name lacked nothing. The draft may wait for a sync, and a read meanwhile may have seen a new gap. That doubt was then forgotten. The home told a spare that it had the gap's blocks, so the spare could drop their third copy before the home had fetched them. No simulator run met it.

**Fix.** The write repeats only a doubt, and never its end.

**Test.** `SealingTest#aRepairThatIsWrittenLateHidesNoLaterGap`. Without the fix, the home claimed to be whole across the gap.
