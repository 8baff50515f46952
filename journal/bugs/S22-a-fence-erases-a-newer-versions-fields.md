# S22. A kept process's `set` in a partition erases a newer version's fields (partly fixed)

**Found by** a tester of shared state, on real nodes.

**How it showed.** A kept process stored `owner=alice` on a node of version 2, and moved to one of version 1, which lacks that field. A cut separated it from the key's homes, and it changed the title. That was acknowledged, and after the heal the owner was empty.

**Cause.** A `set` goes on when no home answers, and then has no old value from which to copy unknown fields. Another writer's old value survives as a concurrent one. But a kept process's fence drops all that its earlier runs wrote.

**Fix.** A run's first `set` of a register whose values may hold records is refused as `UNAVAILABLE`, unless a home has answered. Its later ones need no home, since the node remembers what it has carried over. `overwrite` needs one only [under a record](S35-a-set-without-homes-leaves-the-earlier-value.md).

**Test.** `UpgradedEntitiesTest`. `aRunsFirstSetIsRefusedWhileItCannotSeeWhatItWouldErase` was seen to fail without the fix.

**Still open.** The home that answers may lack the earlier run's last value, as when that is only on stand-ins beyond the cut. The `set` then keeps the unknown fields of the value that it has seen, and the fence drops the one that it has not.
`fieldsThatOnlyStandInsHaveAreKeptToo` is expected to fail. A run of the new version that read the same old value and changed it would lose the same, since a kept process's last write stands.

**What failed on the way.** One cure of the open case was built and dropped: a fence spared an earlier run's row with fields that the `set` lacks. The test then passed, but the register held both the old value and the new one,
so the last write no longer stood alone. And the process's next `set` was refused with `UNKNOWN_PARTS`, since the two differ.

Two more were not built. The writer cannot tell a cut with such a value behind it from one without. So to refuse would mean refusing every run's first `set` while any three nodes are away, also for as long as a zone is lost.
Or the homes could copy those fields into a new row when they enforce a fence. By reading, that row would outlive another writer's remove of the value that it replaces. That is the fix which is left to try.

**Cost.** Availability: a kept process that has started or moved on a side without the key's homes cannot `set` such a register until the heal, upgrade or not. It could not read it either.
