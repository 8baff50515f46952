# C723. Saved state takes mutable values, so one entity's items end up in another's

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** The initial value held an `ArrayList`. One entity added to it and saved, and the next entity's cart was stored with that item.

**Cause.** `SavedKind` only encoded its values, and the codec takes any collection.

**Fix.** The initial value and each saved one are checked as a message is, and Kotlin's collections are copied. The chat's own notes had held a `HashMap`.

**Test.** `StoredValuesTest.aSavedStateMustBeImmutable`, which fails at `3cbd999b`.

**Cost.** A program that saved mutable collections, against the manual, must copy them.
