# C729. A change to or between value classes gives a wrong value (partly open)

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** A `Long` of 5000 became a `Duration`, and read as 2.5 microseconds. A `UInt` of 3,000,000,000 became a `ULong`, and read as 18446744072414584320.

**Cause.** To the JVM such a property has the type that its value class wraps, and only that was stored.

**Fix.** A Kotlin class writes a mark for each property, which names its value class or says that it has none (`ValueClassMarks`). A reader whose property differs refuses the value. Marks have the form of fields at their default, so `3cbd999b` skips them, and no key changes its bytes.

**What is open.** A value without marks is not checked: one that `3cbd999b` stored, or that a Java record wrote before it became a Kotlin class. Its bytes are those that `3cbd999b` wrote for a true `Duration`, which must stay readable. Marks in every Java record would close the second case, for five bytes a field in every message. That was not built.

**Test.** `ChangedClassesTest.aChangeOfValueClassIsUnreadable` and `soIsItInAnElement` fail at `3cbd999b`. `aChangeOfValueClassIsUnreadableInAValueWithoutMarks` shows what is open.

**Cost.** Five bytes for each property of a Kotlin class, or twenty with a value class. In the row of an element or key it is eight or 32. A value class that moves needs its `@TypeName`, like any other type.
