# S32. The remove of a record by a process that stops ends as `Unknown`

**Found by** a model review of shared state, on real nodes.

**How it showed.** A kept process removed a record in `onStop`. That ended as `Unknown` in 10 of 10 tries, and an element that another version had added stayed.

**Cause.** The other [spellings](S11-changed-records-as-elements-and-keys.md) were removed by further writes, after the first had ended. By then the process had given up its name.

**Fix.** A remove is one write, as a `set` is. It observes all spellings when it has its turn, and one delta removes them. So no part of it can run after its outcome, and take a later write away.

**Test.** `SpellingsTest#aRemoveIsOneWriteOfAProcessThatStops`, which was seen to fail without the fix. `aLargeEntryIsRemovedUnderAllItsSpellings` covers a removal in several parts.

**What failed on the way.** Nothing.

**Cost.** A remove waits for the search before it writes. If that fails or outlasts the deadline, it is refused as `UNAVAILABLE`.
