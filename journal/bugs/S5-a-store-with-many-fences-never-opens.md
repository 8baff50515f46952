# S5. A store with millions of fences can never be opened again

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** A node whose store had 2.5 million fences logged "it has not answered for 20 s" again and again, and stored nothing.

**Cause.** A crash may come between the sync that brings a row and the one that removes it. So an opening store put every fence on the heap, and its first commit
checked them all. That was taken for a hang, and the store was opened anew.

**Fix.** Each commit also writes a note (`Unchecked`) of the fences and stamped rows that it brings, and of the sweeps that are under way. An opening store checks only those,
which is no more than the commit that crashed had to do. Of the other fences it keeps only the dots, in one pass, as it does for all rows.

**Test.** `ComingBackTest.aStoreOpensHoweverManyFencesHavePiledUpWhileANodeWasAway`. `FencesTest` crashes a store between the two syncs, and in the middle of a long sweep.

**What failed on the way.** Nothing. Spreading the old check over many commits was not taken up: it lets a covered row be read for a moment.

**Cost.** The store has one more entry, which is rewritten by each commit with a write of a kept process. It needs no sync of its own. Speed was not measured.

**Review.** A separate model review read it, and ran it once on real RocksDB, on busy cores. A store with 2.5 million fences in 24 shards opened in 3.8 s, and its first commit took under a millisecond. Opening still takes time in proportion to the fences.
