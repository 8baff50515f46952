# S22. A kept process's `set` in a partition erases a newer version's fields

**Found by** a model review of shared state, on real nodes.

**How it showed.** A kept process stored `owner=alice` on a node of version 2, and moved to one of version 1, which lacks that field. A cut separated it from the key's homes, and it changed the title. That was acknowledged, and after the heal the owner was empty.
The same happened on the homes' side, if the earlier run's last value was only on stand-ins beyond the cut.

**Cause.** A `set` copies unknown fields only from the values that it observes. Another writer's value that it has missed survives as a concurrent one. But a kept process's fence dropped all that its earlier runs wrote.

**Fix.** [Notes](../notes-of-records.md): a run knows its earlier runs' writes wherever they lie, and carries their fields over or is refused. `SparedValuesTest` and the scenario `versions` test it.
The rest of this page tells of the earlier, partial fixes. Their rows are still read, and no longer written.

**The first fixes.** A run's first `set` of a register whose values may hold records is refused as `UNAVAILABLE`, unless a home has answered. Its later ones need no home, since the node remembers what it has carried over. `overwrite` needs one only [under a record](S35-a-set-without-homes-leaves-the-earlier-value.md).

For a value that the homes lack too, the row and the fence of a `set` have a `Lineage`: the fields and constants that its version knows, and the write from which it has carried the others.
The fence spares an earlier run's row that is newer in the unknown parts, be it only that they are empty there. Readers, subscribers and the next `set` take just those parts into the later value, so the register has one value. No replica makes a row of its own.

- What the later run knows is that run's, also where it replaces a constant that it does not know. So is an unknown field that has no place left in its value.
- If the unknown parts come from two writers and differ, the register has a value with each.

Another writer's `set` may replace the later row before the late one arrives. So while a node is away or has just come back, a `set` that replaces one such row of its own version inherits its lineage (`Legacy`), and takes in the late row in its place. So do the `set`s after that.
A node that has missed two `set`s still shows the row before them, and the trace of its removal is gone by then. So a `set` that replaces several rows inherits the legacies that all of them have left. Before that a model review lost the field in 2 of 281 keys on real nodes, with writers that set it strictly in turn.
A `set` inherits nothing from a row that a node which it asks has removed ([S48](S48-a-cleared-field-comes-back-in-a-cut.md)).

An earlier run's `clear` leaves no row to spare. It needs a home and three disks, though. So a run's first `set` that would carry unknown parts is refused while one of the key's homes and three nodes in all are out of reach.

Another writer's `clear` left nothing either, so the later `set` took a cleared register for one whose only value is beyond the cut, and the late row's fields joined the fresh value.
Now a removal that is made while a node is away leaves a `Clearing` for each entity whose `set` of a record it takes away, and that entity's `set` of an empty register looks for one.
A late row from before the removed one then goes with it. One from after it may have been set before the `clear` or after, so the register has a value with its fields and one without.

**What those left open.** The late row's unknown parts are lost where no later row has a place for them:

- Another writer's `set` has inherited nothing: it also replaced a value that has not left that legacy, or is of a third version, or four more entities have set the register since.
- By the code, that value need not be concurrent: a node that lags may still show one from before the later run's `set`.
- The late row lies under another spelling of the key than the later one ([S43](S43-a-value-under-a-second-key-is-hidden.md)).
- The later run has dropped or replaced the part that holds them, or they are a second element or key that it reads as equal to another. Without the cut its `set` would have been refused.
- By the code, they are constants of an enum that lies in an `Object` field or in no record, and the later value has no constant of that enum, so that its lineage does not list it.

By the code, fields that an earlier run has cleared still come back if the cut has lasted until that home was replaced, or if the `set` is made before the `clear` has got to any node that it asks.
They also join a fresh value after another writer's `clear`, if what that has cleared was no `set` of the entity and had no legacy of it, or if the `clear` came before its node had noticed the cut.
`SparedValuesTest.anOwnerDoesNotJoinWhatWasSetAfterAnotherWritersOverwriteAndClear` shows that, as a known bug. The `clear` had not seen the late row, so the result is that of the order `clear`, late `set`, later `set`.

No fix is possible for the fields that have no place, as long as writes are taken on both sides of a cut. The later `set` is acknowledged before any node on its side can know of them.
After the heal the register can only lose them, or show a part that this `set` has dropped, and then the process's last write would not stand ([S44](S44-an-overwritten-value-comes-back.md)).

Nothing was built for the other cases. A late row under another spelling is another entry to the newer version, so no reader could take it in ([S43](S43-a-value-under-a-second-key-is-hidden.md)), and any bound on legacies has a case beyond it.
One cure would do for all of it: to refuse each run's first `set` of a record while three nodes are away. A node cannot tell whether a newer version runs beyond the cut, so that would stop such writes in every partition, upgrade or not. It was not built.

**Test.** `UpgradedEntitiesTest` and `SparedValuesTest`. `aRunsFirstSetIsRefusedWhileItCannotSeeWhatItWouldErase` was seen to fail without the refusal. `fieldsThatOnlyStandInsHaveAreKeptToo` and five of the first nine tests of `SparedValuesTest` were seen to fail without the lineage; the other four show what must not be spared.
`fieldsThatOnlyStandInsHaveAreKeptToo` used to ask for the earlier run's `mode` as well, although the last run had written that field. It now asks for one value, with the last run's count and mode and all four unknown fields.
`WanderingEntityTest` moves an entity at random between two versions and across changing cuts. It passed 1,200 seeds, and keeps 33.
`SparedValuesTest.theNewestOwnerOutlastsAnotherWritersSet` was expected to fail until the legacy. `HeirsTest` has random chains of other writers, and random histories of four writers in which no entity's earlier value may come back. It passed 300 seeds of each, and keeps 12. Its `theNewestOwnerOutlastsAReplicaThatLags` was seen to fail while only a single replaced row left legacies.
`anOwnerThatAnEarlierRunHasClearedStaysAway` was expected to fail until the refusal. It asks for the same value as before, but lets the `set` be refused in the cut, and then makes it after the heal. So it is weaker on availability than it was: it no longer asks that this `set` succeed in the cut.
`anOwnerDoesNotJoinWhatWasSetAfterAnotherWritersClear` was expected to fail until the clearings, which the three tests after it also need.
`soIsOneInAFieldOfAnyType` was seen to fail while a lineage listed only the enums that a record's fields name.

**What failed on the way.** A fence that only spared the row left two values, and the next `set` was refused. Subscribers at first saw two as well, since their copy of a row had no stamp.
In 12 of 300 seeds of `WanderingEntityTest` an emptied field came back, since a row without unknown parts was never spared.
To keep the late row as a concurrent value beside another writer's was built, and brought overwritten and cleared values back ([S44](S44-an-overwritten-value-comes-back.md)).
At first the late row became a value again if its fence had been collected and the heir's writer then set the register without a home. So that fence now stays for as long as the row does (`theLateValueGoesWithItsHeirEvenLongAfterTheHeal`, which failed before).
Copying the fields into a new row at the homes was not built: that row would outlive another writer's remove.

**Cost.** Availability: a kept process that has started or moved on a side without the key's homes cannot `set` such a register until the heal, upgrade or not. It could not read it either.
If the register holds a field that it does not know, even one that was removed for good, it cannot either while a home and two more nodes are away. After the loss of a zone that lasts until the home is replaced, a minute by default. `overwrite` is not refused.
Nodes that `status` lists as not handed over count as away until `down` is given them, since they may hold the `clear`. So with two of them listed, each step of a rolling restart refuses such `set`s.
A model review saw that with one running version, 100 kept processes and a field that was removed for good: 43 were refused for a minute after the loss of a zone, and 23 when one more node was later stopped cleanly. Before the refusal none was.
A row that has inherited grows by about 36 bytes for each legacy, and by a stamp with a lineage if no entity wrote it. A late row that only an heir takes in keeps its fence until the next `set` or `clear`. For the legacies the wire has version 5, and the data folder format 6.
Format: the row and the fence of a kept process's `set` of a record each grow by about 25 bytes, 8 for each type in it, and 4 for each field and each constant of its enums. Earlier builds misread them. The value is parsed once more. A spared row stays until the next `set` or `clear`. Speed was not measured.
While a node is away or has just come back, a removal writes one fence more for each other entity's record that it takes away, and a kept process's `set` of a record in an empty register asks one more round of questions.
So in a cut another writer's `clear` of a large map takes twice as long: 6.8 s instead of 3.4 s for 2,500 keys of 8 KB. That is within the [deadline](../../docs/state.md#how-a-write-ends), which gives 5 s to each part of about 512 KB, and this one has some 40.
Where a clearing leaves two values, an older version's `set` is refused until the newer one has written.

**Review.** A model review ran the clearings on real nodes with one version, in cuts and beside frozen and killed nodes. No `set` or `clear` was refused, and no row was left 25 s after the heal.
In a cut, another writer's `clear` of a map took twice as long as before: 0.75 s for 10,000 entries, and 6.8 s for 2,500 with keys of 8 KB.
A run with two versions gave the same values with the clearings as without, so only the simulator has shown what they mend. The constants in `Object` fields were only read.
