# C741. A `Collection` that is added to an element or key reads as null

**Found by** a model's test of the fix of [C734](C734-an-added-collection-reads-as-null.md), on real nodes. `3cbd999b` does the same.

**How it showed.** `Member(name)` in a shared set gained `Collection<String> tags`. The stored element read with null tags. For `Member("ada", List.of())`, `contains` was false, and an acknowledged `remove` removed nothing. A `List` works.

**Cause.** A stored key leaves out a `Collection` that is null, so it has the same bytes as one from before the field. Both read as null.

**What failed on the way.** Reading a missing one as empty mends this case, but then a key that was stored with a null reads as another value.

**Fix.** That of [C731](C731-a-zero-in-an-element-is-read-as-a-default-argument.md): a row's omitted fields tell the two apart.

**Test.** `SharedPlacesTest` and `TypeArgumentsTest#aNewCollectionIsEmptyInAnElementOrKeyToo`.

**Cost.** Rows from formats 2 and 3 name no omitted fields, so a null `Collection` in their keys reads as empty.
