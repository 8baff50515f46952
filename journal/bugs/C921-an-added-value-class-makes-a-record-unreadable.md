# C921. An added value class makes a Java record's values unreadable

**Found by** a model's test of the fix of [C729](C729-a-changed-value-class-gives-a-wrong-value.md) on three real nodes. That fix caused it.

**How it showed.** `record Job(String name)` became `data class Job(val name: String, val timeout: Duration = 5.seconds)`. Registers, sets and saved state threw that `timeout` had changed its type.

**Cause.** A Java record's last byte says that it has no value class. The reader held that against all its own properties, also those that the record lacked.
And if the Java version rewrote a value and kept the unknown `timeout`, its last byte spoke for that field too.

**Fix.** Only the fields that the record wrote, or that its key left out, are checked. A Java record that keeps unknown fields that Kotlin may have written marks each of its own, as a Kotlin class does, and does not end in that byte.

**Test.** `ChangedClassesTest.aJavaRecordThatBecomesAClassMayGainAValueClass`, `soMayOneThatIsAnElement` and `aValueClassThatAJavaRecordsWriteHasKeptStaysReadable`.

**Cost.** A class with a value class passes twice over what a Java record wrote. A Java record that keeps such fields grows by five bytes for each of its own.
