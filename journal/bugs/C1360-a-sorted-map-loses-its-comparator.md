# C1360. A sorted map within a Kotlin class loses its comparator

**Found by** a model's review of `b09d7e51`.

**How it showed.** A data class held a map that ignores case. Its receiver looked up `content-length`, and got null.

**Cause.** Kotlin's collections are copied at a send, and the copy compares by `equals`. Such a collection was refused only outside any class.

**Fix.** It is refused within a class too.

**Test.** `KotlinMessagesTest.norIsOneWithinAClass`.

**Cost.** A program that sent a sorted collection must copy it with `toMap()` or `toList()`.
