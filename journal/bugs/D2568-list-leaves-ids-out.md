# D2568. `list` and `export` leave ids out, and exit with 0

**Found by** models' tests of the operator's tools on real nodes, at `ae0fa7da`.

**How it showed.** On a node that had not joined yet, both did nothing and succeeded. A kind that had become durable listed none of its earlier saved states.

**Cause and fix.** `StoredKind.page` went through no shards before the first view, and now fails. For a kind with topics it asked only for names with a log. It now asks for those with a state too, and merges the two pages as far as both reach. Those are the questions that nodes of 0.1.0 answer.

**Test.** `WholeListsTest`.
