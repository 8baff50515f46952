# D2582. Damage to the table or the journal sets a whole store aside

**Found by** a model's reading of the store.

**How it shows.** If three nodes of a shard each have damage in the logs' table or in a page of the journal, or 256 changed runs in a stripe, all three stores are set aside. Posts are then lost although each has a sound copy. Nothing scrubs, so old damage shows only when a repair reads everything.

**Cause.** Such damage counts for the whole store. A short volume did too, until D2661.

**Why it is open.** No fix has been built. For the journal alone, a store could keep its table and volumes, begin a new journal, and take its seats anew, as a former seat does. Damage in the table needs a way to read around it, and to set aside only its shards.

**Test.** `ChangedBitsStoriesTest#aChangedPageInEachJournalLosesNoEarlierPost` is marked.
