# D1264. The seats' cache loses the names that commits use

**Found by** runs of dense nodes at `b09d7e51`, and by reading. See [the loops of the logs](../steady-logs.md).

**How it showed.** In calm 19% of commits had to read their name from RocksDB, and 70% once merges began.

**Cause.** One limit of 256 MiB served the cache and the journal. A name left the cache if it had no commit during one length of the journal, which is about ten seconds. A scan wrote every changed name of its shard, which then counted as unused.

**Fix.** The cache has a sixteenth of the heap, and keeps idle names while there is room. A scan reads changed names from memory, and a merge writes other names straight to their rows.

**Test.** `HeadTableTest`, since [a table](../heads-in-a-table.md) has taken the place of the cache.
