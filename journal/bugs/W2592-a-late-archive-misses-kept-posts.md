# W2592. An archive that is added after push misses the kept posts

**Found by** a model's test of the chat beside a backend, on real nodes.

**How it shows.** The cluster has push, and the operator adds `export` in a rolling restart. The archive gets none of the ten posts that the room keeps, and no gap. `bin/troupe export` sends them.

**Cause.** All parts of `HookedExporter` share one mark, which push has moved on.

**Why it is open.** No fix has been tried. Each part needs a mark of its own.

**Test.** `OpenBugsTest#anArchiveThatIsAddedAfterPushGetsTheKeptPosts` is marked. It runs the case `open/late-archive` on real nodes.
