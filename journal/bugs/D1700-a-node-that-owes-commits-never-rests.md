# D1700. A node that owes commits never rests

**Found by** a model's run on nine nodes, one of which took 8 s a sync. It was never released.

**How it showed.** That node did not rest, as it had before [slow homes got their commits late](../copies-across-zones.md). It so became the heir of a dead node's seats, and six such groups stopped when a zone died.

**Cause.** A holder counted as catching up while it owed any seat a commit, and this one always owed some to itself. A node that catches up is never taken for sick.

**Fix.** Only a commit that lacks its third copy counts.

**Test.** `PassedOverStoriesTest#aHomeThatHasCaughtUpHasNoGapToFetch`.
