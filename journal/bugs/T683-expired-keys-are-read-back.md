# T683. Keys that have long expired are read back (open)

**Found by** a model's review of T661's fix.

**How it showed.** In a simulation, a new owner reads keys from before a silence of any length. Enough topics that were once busy may exhaust the heap if they open within 75 s of each other. That was not run.

**Cause.** `RecentKeys` counts back from the newest record, and counts a silence as 8 s, because stamps cannot tell it from a step of the clock.

**Fix.** None. It needs elapsed time in the stored records, as the rest of [T661](T661-a-clock-step-hides-keys.md) does. That was not tried.

**Test.** `RecordsStoriesTest#keysBeforeASilenceAreNotReadBack`, marked as a known bug.

This test passed at `3cbd999b`, so the fix of T661 caused the bug.
