# S25. A kept process's late add from another version undoes its remove (partly fixed)

**Found by** a tester of shared state, on real nodes.

**How it showed.** Version 2 added a field to a set's element, and its constructor replaced the default. A kept process on version 1 added an element just as its node was cut off. Its successor on version 2 removed it, which was acknowledged. After the heal it was back.

**Cause.** A fence covers one place. The other [spellings](S11-changed-records-as-elements-and-keys.md) got one only if a row was found there, and the late add was beyond the cut.

**Fix.** A kept process's remove or `set` also fences the spellings that an earlier version would write: those that lack some fields, and still read as the same value (`Codec.shorterFormsOf`). Each gets its fence, whether or not a row is there.

**Test.** `ChangedKeysTest#anEntitysRemoveHoldsAgainstItsLateAddOfARecordThatLackedAField`, which was seen to fail without the fix.

**Still open.** The remover cannot guess a spelling with a value in a field that it does not know: one that has been removed, or a new one if the successor runs on the older version. The same holds for a `set` under such a key.
`ChangedKeysTest#andOfOneThatHadAFieldMore` and the five tests of `SpellingsTest` that name S25 are expected to fail.

Nor can it guess a value that its constructor changes, as by putting it in lower case. `ChangedKeysTest#andOfOneThatOnlyAConstructorMakesEqual` is expected to fail.
By reading, the same holds beyond 15 foreseen spellings, and for filled-in fields of records inside collections.

**What failed on the way.** The first form of the fix caused [S34](S34-removes-of-records-run-one-at-a-time.md).

A cure for the unknown fields was built and undone. Beside its fences a run stored a *lens*, a list of the fields that it knew. When a row of an earlier run arrived, a home took the other fields out of its place and looked for a fence there. The writer then searched once more, for rows that had come before the fence.
Four of those tests passed with it. A tester found two cases that it missed, on real nodes. A third run's fence over the same bytes replaced the one that the lens needed (`aFenceOfTheOtherVersionDoesNotLiftAnEarlierOne`).
And homes that had the add before the lens kept it while the third home was down (`homesThatHadTheLateAddFirstDropItToo`).
Worse, the lens removed acknowledged entries with only one version running: [S40](S40-a-lens-removes-what-nobody-removed.md). That page says what is left to try.

**Cost.** A kept process's remove or `set` under a record decodes it once more for each of its fields, so its constructor sees defaults there. Each spelling that is foreseen costs one more observation and one more fence. Speed was not measured.
