# C727. A stored new constant is read as another value

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** Old code read `BANNED` as null, as an empty `Optional` or, in Kotlin, as `USER`. It emptied a set of roles, and `ADMIN` stayed.

**Cause.** By design ([S42](S42-a-new-constant-makes-a-collection-unreadable.md)), a stored value was read without its unknown constants, and a shared collection without such elements. The manual promised an error.

**Fix.** That code is gone. Such a read throws `DecodeException`, and a `set` over such a value is refused. A constant in a field that the reader lacks is skipped and kept with that field.

**Test.** `UnknownPartsTest.aValueWithAnUnknownConstantIsNeitherReadNorReplaced`, three tests of `NewConstantsTest` and five of `SparedValuesTest` fail at `3cbd999b`. They replace those that expected the partial value. In the scenario `upgrade`, a twin's new constant lies in a new field, so that old nodes still read and save. A lamp's lies in a field that they know.

**Cost.** An old node cannot start an entity that has saved a new constant. Deploy a constant everywhere before you store it.
