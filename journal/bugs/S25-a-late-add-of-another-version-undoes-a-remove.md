# S25. A kept process's late add from another version undoes its remove (partly fixed)

**Found by** a tester of shared state, on real nodes.

**How it showed.** Version 2 added a field to a set's element, and its constructor replaced the default. A kept process on version 1 added an element just as its node was cut off. Its successor on version 2 removed it, which was acknowledged. After the heal it was back.

**Cause.** A fence covers one place. The other [spellings](S11-changed-records-as-elements-and-keys.md) got one only if a row was found there, and the late add was beyond the cut.

**Fix.** It has three parts.

- A kept process's remove or `set` also fences the spellings that an earlier version would write: those that lack some fields, and still read as the same value (`Codec.shorterFormsOf`).
- Beside its fences it stores a `Lens`, which lists the fields that its version knows. When a row of an earlier run arrives, a home takes the other fields out of its place, and looks for a fence there. That needs no classes.
- A fence cannot look for such rows that came before it. So once it is on three disks the writer searches again, and fences each spelling that has turned up, before the write is acknowledged.

**Test.** `ChangedKeysTest#anEntitysRemoveHoldsAgainstItsLateAddOfARecordThatLackedAField` and `andOfOneThatHadAFieldMore`, and the three tests of `SpellingsTest` that name S25. Each was seen to fail without the fix.

**What failed on the way.** The first part alone cannot guess a value in a field that the remover does not know, and it caused [S34](S34-removes-of-records-run-one-at-a-time.md).

**Still open.** A home cannot run the remover's constructor. So the late add survives if the two are equal only because that changes a value which was written, as by putting it in lower case.
`ChangedKeysTest#andOfOneThatOnlyAConstructorMakesEqual` is expected to fail. No node of the earlier version can tell that these two are one, and none of the later may be left when the add arrives.
By reading, the same holds beyond 15 foreseen spellings, and for filled-in fields of records inside collections.

**Cost.** Format: one more hidden row for each run and collection, which goes with the fences. A kept process's remove under a record, and its first `set` there, take one more round trip, and end as `Unknown` if no home answers that.
They decode the record once more for each of its fields, so its constructor sees defaults there. Speed was not measured.
