# S768. With large values on slow links, openings are still given up

**Found by** a model's attempt to break the fix of S810, on real nodes.

**How it showed.** Five nodes at 100 Mbit/s held 1,500 values of 500 KB, beside small entities that kept saving. After one was killed, calls to new small entities failed within 14 s, and reminders were 15 s late. All ran again after 21 s.

**Cause.** By reading: small saves keep `Openings.expectedBytes` near zero, so all promises go at once. A seat declines beyond 4 MiB, which gives that round its deadline back. Why the small entities fail is not traced.

**Fix.** That of [D1265](D1265-a-slow-commit-costs-the-name.md): the small entities' saves waited behind the large values for over 5 s, and no longer fail for that. Nothing was done about `expectedBytes`, so the large values' own openings may still be given up and begun again. The real case was not run again.

**Test.** `SlowRecoveryStoriesTest#newEntitiesStartAndSaveWhileLargeValuesAreLoaded` failed before. With 200 values of 200 KB on links of 1 MB/s, openings were given up, and two of 40 new entities saved nothing. With small values all do. That the cause is the same is not proved. The real case is in `verify/cases/openings`.

**Traced later.** The test passed only by its seed: of four seeds, one left 27 of the 40 unsaved. All promises went at once, each seat queued 4 MiB of answers for each peer, and no link moved for 5 s, so the small openings were given up too. A crowd after a pause now begins with eight promises, whose answers tell the size of the heads. All four seeds pass.
