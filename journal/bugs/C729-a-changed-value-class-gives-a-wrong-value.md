# C729. A change to or between value classes gives a wrong value

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** A `Long` of 5000 became a `Duration`, and read as 2.5 microseconds. A `UInt` of 3,000,000,000 became a `ULong`, and read as 18446744072414584320.

**Cause.** To the JVM such a property has the type that its value class wraps, and only that was stored.

**Fix.** A Kotlin class writes a mark for each property, which names its value class or says that it has none (`ValueClassMarks`). A reader whose property differs refuses the value. Marks have the form of fields at their default, so `3cbd999b` skips them, and no key changes its bytes.

A Java record has no value class, and says so by ending in another byte (`END_OF_JAVA`). A mark of five bytes in each record was tried first. It worked too, but would have pushed large stored values over their limits.

**Older values.** For `Job(it: Long = 5000)` and for `Job(it: Duration = 2.5 µs)`, `3cbd999b` wrote the same bytes, and nothing else in the folder describes the class. The node cannot guess, so it asks.
A Kotlin class reads a value, element or key without marks only if `@StoredByFormat7` says which value classes it had then, and they are the same. The next write of the value marks it.
Asking only of classes that have a value class today would miss a change from one. A Java record is checked only if it keeps the annotation, since every Java record of those formats would otherwise need it.

**Test.** `ChangedClassesTest.aChangeOfValueClassIsUnreadable` and `soIsItInAnElement` fail at `3cbd999b`, and `aJavaRecordsFieldIsUnreadableAsAValueClass` fails without the last byte. `aChangeOfValueClassIsUnreadableInAValueWithoutMarks` was marked, and passes unchanged. `soIsSuchAnElement` has the keys.

**Cost.** Five bytes for each property of a Kotlin class, or twenty with a value class. In the row of an element or key it is eight or 32, and eight for each type of Java record. A value class that moves needs its `@TypeName`, like any other type.
Each Kotlin class with values of format 7 needs one annotation. On a node with Kotlin classes, a read parses the keys of rows that have no marks once more.
