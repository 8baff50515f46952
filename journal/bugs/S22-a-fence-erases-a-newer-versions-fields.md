# S22. A kept process's `set` in a partition erases a newer version's fields

**Found by** a tester of shared state, on real nodes.

**How it showed.** A kept process stored `owner=alice` on a node of version 2, and moved to one of version 1, which lacks that field. A cut separated it from the key's homes, and it changed the title. That was acknowledged, and after the heal the owner was empty.
The same happened on the homes' side, if the earlier run's last value was only on stand-ins beyond the cut.

**Cause.** A `set` copies unknown fields only from the values that it observes. Another writer's value that it has missed survives as a concurrent one. But a kept process's fence dropped all that its earlier runs wrote.

**Fix.** A run's first `set` of a register whose values may hold records is refused as `UNAVAILABLE`, unless a home has answered. Its later ones need no home, since the node remembers what it has carried over. `overwrite` needs one only [under a record](S35-a-set-without-homes-leaves-the-earlier-value.md).

For a value that the homes lack too, the row and the fence of a `set` have a `Lineage`: the fields and constants that its version knows, and the write from which it has carried the others.
The fence spares an earlier run's row that is newer in the unknown parts, be it only that they are empty there. Readers, subscribers and the next `set` take just those parts into the later value, so the register has one value. No replica makes a row of its own.

- What the later run knows is that run's, also where it replaces a constant that it does not know. So is an unknown field that has no place left in its value.
- If the unknown parts come from two writers and differ, the register has a value with each.

**Still open.** The late row's unknown parts are lost where no later row of the entity has a place for them:

- Another writer has set the register without having seen the late row. To keep that row as a concurrent value was built, and brought overwritten and cleared values back ([S44](S44-an-overwritten-value-comes-back.md)). A cure needs each writer's row to inherit the lineages of those that it replaces, which was not built.
- The late row lies under another spelling of the key than the later one ([S43](S43-a-value-under-a-second-key-is-hidden.md)).
- The later run has dropped or replaced the part that holds them, or they are a second element or key that it reads as equal to another. Without the cut its `set` would have been refused.
- By the code, they are constants of an enum that lies in an `Object` field or in no record, which no lineage lists.

And an earlier run's `clear` beyond the cut leaves no row to spare, so the later `set` brings back the unknown fields that it has carried.
If another writer clears the register and the later run then sets it afresh, the late row's unknown parts join that value. The lineage caused this case: that `set` cannot tell a cleared register from one whose only value is beyond the cut.
`SparedValuesTest.theNewestOwnerOutlastsAnotherWritersSet`, `anOwnerThatAnEarlierRunHasClearedStaysAway` and `anOwnerDoesNotJoinWhatWasSetAfterAnotherWritersClear` show the first case and these two, as known bugs.

**Test.** `UpgradedEntitiesTest` and `SparedValuesTest`. `aRunsFirstSetIsRefusedWhileItCannotSeeWhatItWouldErase` was seen to fail without the refusal. `fieldsThatOnlyStandInsHaveAreKeptToo` and five of the first nine tests of `SparedValuesTest` were seen to fail without the lineage; the other four show what must not be spared.
`fieldsThatOnlyStandInsHaveAreKeptToo` used to ask for the earlier run's `mode` as well, although the last run had written that field. It now asks for one value, with the last run's count and mode and all four unknown fields.
`WanderingEntityTest` moves an entity at random between two versions and across changing cuts. It passed 1,200 seeds, and keeps 33.

**What failed on the way.** A fence that only spared the row left two values, and the next `set` was refused. Subscribers at first saw two as well, since their copy of a row had no stamp.
In 12 of 300 seeds of `WanderingEntityTest` an emptied field came back, since a row without unknown parts was never spared.
Copying the fields into a new row at the homes was not built: that row would outlive another writer's remove.

**Cost.** Availability: a kept process that has started or moved on a side without the key's homes cannot `set` such a register until the heal, upgrade or not. It could not read it either.
Format: the row and the fence of a kept process's `set` of a record each grow by about 25 bytes, 8 for each type in it, and 4 for each field and each constant of its enums. Earlier builds misread them. The value is parsed once more. A spared row stays until the next `set` or `clear`. Speed was not measured.
