# D2563. The callbacks of `saveAside` run backwards

**Found by** a model's test of the core on real nodes, at `ae0fa7da`.

**How it showed.** A watcher was told 1, 10, 9 and so on, and was left with an old count.

**Cause and fix.** Saves that share a commit each added a stage to its future, which runs the newest first. Each now also waits for the one before. A model's test of that found that a handler which also set a reminder still overtook, so such a handler's saves aside join the same line.

**Test.** `SavedStoriesTest#theCallbacksOfSavesAsideKeepTheirOrder`.
