# C734. An added `Collection` reads as null

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** A new field of type `Collection<String>` was null in a message of the old version.

**Cause.** The table of defaults had `List`, `Set` and `Map`, but not `Collection`.

**Fix.** One that was not written is an empty list, and a null is spelled out. In an element or key of shared state a missing one stays null, since stored keys leave out their nulls.

**Test.** `TypeArgumentsTest.aNewCollectionIsEmptyAndANullStaysOne`, which fails at `3cbd999b`.

**Cost.** None.
