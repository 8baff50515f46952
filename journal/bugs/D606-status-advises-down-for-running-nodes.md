# D606. `status` advises `down` for running nodes

**Found by** a model's review of outside assumptions, at `3cbd999b`.

**How it showed.** `status` said that a node waited for two others to be back "or declared down", although both ran and were sound.

**Cause.** A merge named every seat that had not answered yet.

**Fix.** It names only those to which it has no stream. Each such problem says why the node waits, and gives the whole command.

**Test.** `SavedStoriesTest#aSeatWhoseMergeFailsOnADiskDoesNotNameRunningNodesAsMissing` failed before.

**Cost.** None.
