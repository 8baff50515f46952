# S25. A kept process's late add from another version undoes its remove (partly fixed)

**Found by** a tester of shared state, on real nodes.

**How it showed.** Version 2 added a field to a set's element, and its constructor replaced the default. A kept process on version 1 added an element just as its node was cut off. Its successor on version 2 removed it, which was acknowledged. After the heal it was back.

**Cause.** A fence covers one place. The other [spellings](S11-changed-records-as-elements-and-keys.md) got one only if a row was found there, and the late add was beyond the cut.

**Fix.** A remove or `set` also takes in the spellings that an earlier version would write: those that lack some fields, and still read as the same value (`Codec.shorterFormsOf`). Each gets its fence, whether or not a row is there.

**Test.** `ChangedKeysTest#anEntitysRemoveHoldsAgainstItsLateAddOfARecordThatLackedAField`, which was seen to fail without the fix.

**Still open.** The remover cannot guess a spelling with a value in a field that it does not know: one that has been removed, or a new one if the successor runs on the older version. `andOfOneThatHadAFieldMore` is expected to fail.
Nor does it foresee over 15 spellings, fields of records inside collections, or a constructor that changes a value which was written.

**What failed on the way.** Nothing that was built. The rest needs a fence that lies on the whole collection, lists the fields that its writer knows, and covers the entity's rows that agree in those. The homes would have to take elements apart, and look through the collection for each such fence. That was not tried.

**Cost.** A remove or `set` under a record decodes it once more for each of its fields, so its constructor sees defaults there. Each spelling that is foreseen costs a remove one more write, and a `set` one more observation. Speed was not measured.
