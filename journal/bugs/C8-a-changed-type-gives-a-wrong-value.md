# C8. A changed type of a field gives a wrong value

**Found by** the search for bugs at `fd9fed19`, in the cluster and its codec.

**How it showed.** An `int` 0 was read as a null `Integer`, a null `Integer` as 0, an `int` 0 as an empty `String`, and an `int` 65 as the `char` A.

**Cause.** A default was not written, and the reader filled in its own. And a character passed for a whole number.

**Fix.** A field that holds its default is written as `DEFAULT` and the kind of that default, and a reader whose field has another refuses it. That holds for messages, what is published, and the values of registers and presence. A boxed field has the default of its primitive, so a field may change between the two: every number stays what it was, and a null is unreadable as a primitive. Characters and numbers are no longer taken for each other.

The *brief form* still leaves defaults out. It is for the elements and keys of shared state, and for Troupe's own protocols. When a `set` keeps what only another version knows, an unknown field at its default still needs no place.

An element or key therefore has the same bytes with a zero as with an empty text. So its rows say what was left out: each such field and the kind of its default, in one more segment at the end of their place (`OmittedFields`, `Omissions`).
Rows of all versions still lie within the place of their element. Reads, pages and subscriptions check that segment, and fail if a field has another type. A remove or `set` that observes such a row is refused.

**Test.** `ChangedTypesTest`, with the defaults of eleven types against each other, and `UnknownPartsTest#anUnknownFieldThatHoldsItsDefaultNeedsNoPlace`. `CodecTest` has the bytes of both forms, and still reads the earlier ones.
In `ChangedKeysTest`, `anElementThatHeldZeroIsNotTakenForOneWithAnEmptyText` and `norIsAKey` were seen to fail without the segment. Two more tests there check that a new field and the order of writes work as before.

**What failed on the way.** One form cannot serve both. A new field must not change the bytes of a key, so `Key()` and `Key(int x = 0)` have the same bytes, and a version with `Key(String x)` must read the former as an empty text. To write defaults in keys too would make every new field a case of [S11](S11-changed-records-as-elements-and-keys.md), in which pages are refused. That was not built.
The value of a row is no place for the kinds either, since a removal observes rows without their values.

**Cost.** Format and protocol: five bytes for each field at its default, which count towards the limits on size, and which earlier builds cannot read. A boxed field that the writer lacks reads as zero or false, where it was null, and so does a null that an earlier build has stored. Use an `Optional` to tell. A row under an element or key with defaults takes 8 more bytes for each such field, and one for their length; rows that earlier builds wrote lack them, and are not checked.
Such a key is encoded twice and parsed once for each use. Speed was not measured.

**Review.** The first fix cured only boxes and characters, and the promise in messages.md had been weakened for the rest. The model review added `DEFAULT` and the brief form, and put the promise back for all but elements and keys. Those came later.
