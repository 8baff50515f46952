# C728. The type arguments of a generic class are not checked

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** A `Pair<String, Int>` was widened to `Pair<String, Long>`. Old code read 5,000,000,000 as 705,032,704, and saved that.

**Cause.** A field of type `T` took any value, and Kotlin narrows any `Number`.

**Fix.** The reader passes the declared type into a generic record, also through a sealed interface (`Expected.as` and `within`).

**Test.** `ChangedClassesTest.aTypeArgumentIsChecked` and `TypeArgumentsTest.aNumberThatDoesNotFitIsUnreadable`, which fail at `3cbd999b`.

**Cost.** A few allocations for each generic record that is read. Speed was not measured.
