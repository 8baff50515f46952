# C730. A Kotlin `@JvmRecord` ignores its default arguments

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** A new property `limit: Int = 100` read as 0 in an old message, saved state or register.

**Cause.** A record's zeros could be left out on their way, so the reader never used the constructor with defaults.

**Fix.** Such a record spells out its zeros, as other Kotlin classes do, and is read with its default arguments. Only [elements and keys](C731-a-zero-in-an-element-is-read-as-a-default-argument.md) keep their bytes.

**Test.** `ChangedClassesTest.aRecordsNewPropertyHasItsDefaultArgumentAndAZeroStays`, which fails at `3cbd999b`.

**Cost.** A new property at zero needs a place in an old version's write.
