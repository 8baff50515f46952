# D2619. In a cluster that was once restored, lost posts can go unrecorded

**Found by** a model's attempt to break the fix of D2662, on real nodes.

**How it shows.** Three nodes were restored from a sound backup. Later their volumes go missing. 54 of 60 posts are gone, `status` is well, and no node logs a loss. It is a race: 4 of 11 starts were silent. 0.1.0 stopped the shards and warned.

**Cause.** By reading, a gap of an earlier era is recorded only once the seat knows that it has damage. That flag is only in memory, and is set a second after the start, so `Repair` can give the gap up first.

**Why it is open.** No fix has been tried. The flag should be stored with the damage.

**Test.** `OpenBugsTest#postsThatAreLostAfterARestoreAreOnRecord` is marked. It runs the case `open/silent-loss-after-a-restore` on real nodes.
