# C1060. A Kotlin default of `listOf(a, b)` makes old messages unreadable

**Found by** a model's test of two versions on real nodes.

**How it showed.** A new version added `val more: List<String> = listOf("mail", "push")`. It dropped every such message of the old version: "is a java.util.Arrays$ArrayList; use List.copyOf". A publish crashed a plain topic's owner.

**Cause.** Kotlin's collections were copied only by senders. A default argument is made by the reader, whose check then refused it.

**Fix.** The codec copies the collections of a Kotlin value that it has given a default argument. Saved state, reminders and durable history are read by the same code. A Java record's defaults are the codec's own, and immutable.

**Test.** `ChangedClassesTest#aValueWithADefaultArgumentsCollectionsIsAMessage`. On real nodes they are the cases `versions/types-default-list-drops-messages` and `types-kotlin-ways`.

**Cost.** Such a value is constructed twice, as at a send. A default set or map loses its order, like one that was sent.
