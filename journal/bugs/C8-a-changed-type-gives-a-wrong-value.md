# C8. A changed type of a field gives a wrong value (partly fixed)

**How it showed.** An `int` 0 was read as a null `Integer`, a null `Integer` as 0, and an `int` 65 as the `char` A.

**Cause.** A default is not written, and the reader fills in its own, which was 0 for one and null for the other. And a character passed for a whole number.

**Fix.** A boxed field has the default of its primitive, and a null in it is written, as in a `String`. So a field may change between the two: every number stays what it was, and a null is unreadable as a primitive. Characters and numbers are no longer taken for each other.

**Test.** `ChangedTypesTest`. `CodecTest` has the new bytes, and still reads the earlier ones.

**What failed on the way.** Writing every default would cure the rest, but then a new field would change the bytes of every stored element and key. The two cannot both hold: a field at its default must look like no field.

**Still open.** After any other change of type, a field that held its default reads as the new type's default: an `int` 0 as an empty `String`, say. `ChangedTypesTest#zeroDoesNotBecomeAnEmptyText` is expected to fail.

**Cost.** Format: a boxed field that the writer lacks reads as zero or false, where it was null, and so does a null that an earlier build has stored. Use an `Optional` to tell. A null box takes four bytes.
