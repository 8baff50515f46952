# D2582. Damage to the table or the journal sets a whole store aside

**Found by** a model's reading of the store.

**How it shows.** If three nodes of a shard each have damage in the logs' table or in a page of the journal, or 256 changed runs in a stripe, all three stores are set aside. Posts are then lost although each has a sound copy. Nothing scrubs, so old damage shows only when a repair reads everything.

**Cause.** Such damage counts for the whole store. A short volume did too, until D2661.

**Why it is open.** No fix has been tried. One is to set aside only the damaged shard, and to salvage the rest.

**Test.** None.
