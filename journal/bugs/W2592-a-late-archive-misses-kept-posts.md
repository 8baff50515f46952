# W2592. An archive that is added after push misses the kept posts

**Found by** a model's test of the chat beside a backend, on real nodes.

**How it shows.** The cluster has push, and the operator adds `export` in a rolling restart. The archive gets none of the ten posts that the room keeps, and no gap. `bin/troupe export` sends them.

**Cause.** All parts of `HookedExporter` share one mark, which push has moved on.

**Fix.** A node that only pushes enters itself into a shared set. Once all those starts have left, the first node that has an archive exports every room again, without push, and empties the set (`LateArchive`). That is what `bin/troupe export` does, so the library now has it as `TopicKind#exportAgain`.

**Test.** `LateArchiveTest`, and the case `operations/late-archive`, which now waits up to 30 s for the posts and takes no gap in their place.

**Cost.** One read of shared state every five seconds, on each node that only pushes and on one that archives.

**What lost.** A mark for each part would keep each room's order, and hold the posts until the archive has them. It changes every head and the folder format, and could not tell which marks 0.1.0 had moved for push alone.

**What is left.** The earlier posts come after newer ones, as from `bin/troupe export`, and no gap tells of those that had expired by then. Nodes of 0.1.0 enter themselves nowhere, so add the archive after the upgrade, and not with it.
