# S754. A read in slices skips a key that was always there

**Found by** a model's test of the core on real nodes, at `3cbd999b`.

**How it showed.** In a map of sets, one entry got a new element and then lost its old one. About 1% of the reads lacked that entry, also agreed ones.

**Cause.** A slice ended at the place of the next row, which lay inside the entry. The new element sorted before it.

**Fix.** The next slice begins at the shortest prefix of that place which lies beyond the last row read. That is ahead of every value, at any depth, of which nothing has been read.

**Test.** `FactStoreTest#anEntryThatIsNeverEmptyIsInSomeSlice`.

**Cost.** None.
