# C720. A Kotlin class is read with the wrong constructor

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** A data class had a second constructor that took its fields and an `Int`. A sum of 500 was read as -1000, and then stored.

**Cause.** Kotlin gives the `DefaultConstructorMarker` to the constructor with default arguments, and also to the accessor of a private one. `Construction` went by the signature, and passed its mask as that `Int`.

**Fix.** The constructor with default arguments is known by its code: it ends by calling the primary one. A save also [reads its value back](C722-a-value-is-stored-that-cannot-be-read-back.md).

**Test.** `KotlinMessagesTest.aSecondConstructorIsNotTakenForThatWithDefaultArguments`, which fails at `3cbd999b`.

**Cost.** The class file is parsed once more at registration. Wrong values that were stored stay wrong.
