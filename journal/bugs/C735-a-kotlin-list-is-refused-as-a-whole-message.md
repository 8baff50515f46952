# C735. A Kotlin list is refused as a whole message

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** `listOf("a")` could be sent, and `listOf("a", "b")` threw. So did a data class with such a list inside a Java record.

**Cause.** Collections were copied only if the outermost class was Kotlin's.

**Fix.** They are copied wherever the nearest class around them is Kotlin's, or there is none. A Java record's own collections must still be immutable.

**Test.** `KotlinMessagesTest.aCollectionIsCopiedAsAWholeMessageAndWithinAJavaRecord`, which fails at `3cbd999b`.

**Cost.** It caused [C740](C740-a-sorted-collection-arrives-as-another.md), by copying Java's bare collections too. A Java record with a field of an open type is walked once more at each send.
