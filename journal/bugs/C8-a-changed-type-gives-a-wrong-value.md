# C8. A changed type of a field gives a wrong value (partly fixed)

**How it showed.** An `int` 0 was read as a null `Integer`, a null `Integer` as 0, an `int` 0 as an empty `String`, and an `int` 65 as the `char` A.

**Cause.** A default was not written, and the reader filled in its own. And a character passed for a whole number.

**Fix.** A field that holds its default is written as `DEFAULT` and the kind of that default, and a reader whose field has another refuses it. That holds for messages, what is published, and the values of registers and presence. A boxed field has the default of its primitive, so a field may change between the two: every number stays what it was, and a null is unreadable as a primitive. Characters and numbers are no longer taken for each other.

The *brief form* still leaves defaults out. It is for the elements and keys of shared state, and for Troupe's own protocols. When a `set` keeps what only another version knows, an unknown field at its default still needs no place.

**Test.** `ChangedTypesTest`, with the defaults of eleven types against each other, and `UnknownPartsTest#anUnknownFieldThatHoldsItsDefaultNeedsNoPlace`. `CodecTest` has the bytes of both forms, and still reads the earlier ones.

**What failed on the way.** One form cannot serve both. A new field must not change the bytes of a key, so `Key()` and `Key(int x = 0)` have the same bytes, and a version with `Key(String x)` must read the former as an empty text. Two ways out were dropped on paper. To write defaults in keys too would make every new field a case of [S11](S11-changed-records-as-elements-and-keys.md), with its open cases. To keep the kinds beside the key needs a new part in every row.

**Still open.** In an element of a shared set or a key of a shared map, a field that held its default reads as the default of its new type. `ChangedTypesTest#zeroDoesNotBecomeAnEmptyTextInAKey` is expected to fail.

**Cost.** Format and protocol: five bytes for each field at its default, which count towards the limits on size, and which earlier builds cannot read. A boxed field that the writer lacks reads as zero or false, where it was null, and so does a null that an earlier build has stored. Use an `Optional` to tell. Speed was not measured.

**Review.** The first fix cured only boxes and characters, and the promise in messages.md had been weakened for the rest. The reviewer added `DEFAULT` and the brief form, and put the promise back for all but elements and keys.
