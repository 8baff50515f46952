# T683. Keys that have long expired are read back

**Found by** a model's review of T661's fix.

**How it showed.** In a simulation, a new owner reads keys from before a silence of any length. Enough topics that were once busy may exhaust the heap if they open within 75 s of each other. That was not run.

**Cause.** `RecentKeys` counted a silence as 8 s, because stamps could not tell it from a step of the clock. The first fix of [T661](T661-a-clock-step-hides-keys.md) brought that in.

**Fix.** That bug's second fix: a stamp says whether the time before it has really passed.

**Test.** `RecordsStoriesTest#keysBeforeASilenceAreNotReadBack` failed before.

**Cost.** As there. The keys of the 75 s before a log's newest record are read back however old that is, as at `3cbd999b`, since nobody can retry while a topic has no owner. [T1021](T1021-keys-that-are-read-back-have-no-bound.md) bounds the heap that they take.
