# S31. An entry that two versions set in turn is read as empty

**Found by** a model review of shared state, on real nodes.

**How it showed.** Two versions of a record key each set one entry ten times a second. `readAgreed` was empty, with `byAllHomes`, in 27 of 220 calls, and `read` was empty too.

**Cause.** Since [S23](S23-sets-of-two-versions-remove-each-other.md), each `set` moved the value to its own spelling. A read looked at the spellings one by one, and missed a value that moved meanwhile.

**Fix.** A `set` writes under the last spelling that has rows, so a value only ever moves to a later place. A read goes through the spellings in order, and searches afterwards whether those were all. If not, it reads again.

**Test.** `SpellingsTest#anEntryThatTwoVersionsSetInTurnIsNeverReadAsEmpty`, which was seen to fail without the fix.

**What failed on the way.** Nothing that was built. One scan of the whole map has several slices, between which a value could move backwards too.

**Cost.** A `set` no longer brings an entry into its own version's spelling; a remove and a `set` do. In return the key keeps the fields that only the other version knows. The read of an entry under a record takes two round trips, and five if it has another spelling.
