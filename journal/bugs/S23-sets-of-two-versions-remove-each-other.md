# S23. Concurrent `set`s of one entry by two versions remove each other

**Found by** a model review of shared state, on real nodes.

**How it showed.** A map's key was a record that had gained a field, whose constructor replaced the default. Two versions set one entry within 4 ms of each other, twice. All was acknowledged, and in over 100 of 150 maps the entry was empty afterwards.

**Cause.** It came with the fix of [S11](S11-changed-records-as-elements-and-keys.md). A `set` was written first, and then a removal of its key's other spellings observed afresh. So each removed the other's new value.

**Fix.** A `set` waits for the search, observes the other spellings, and only then writes. One delta adds its row and removes what it has observed in all spellings, with a fence for each if a kept process makes it.
If no home answers it does without the search, as before, and the other spellings stay as concurrent values.

**Test.** `ChangedKeysTest#setsThatTwoVersionsMakeAtOnceDoNotRemoveEachOther`, which was seen to fail without the fix.

**What failed on the way.** Nothing.

**Cost.** A `set` under a record waits for the search before it writes, and no longer beside that. If the search fails or outlasts the deadline, the `set` is refused as `UNAVAILABLE`; a retry waits for the same search. Speed was not measured.
