# C740. With Kotlin on the class path, a sorted collection arrives as another

**Found by** a model's test of the fix of [C735](C735-a-kotlin-list-is-refused-as-a-whole-message.md), which caused it.

**How it showed.** A Java program had kotlin-stdlib among its dependencies. A case-insensitive `TreeMap` as a whole message arrived as a map that minds case, and a `TreeSet` crashed the receiver of a `Pid<SortedSet<String>>`. Both sends should have thrown.

**Cause.** Any collection outside a class was copied once Kotlin was on the class path.

**Fix.** It is copied only if the nearest caller outside Troupe and the JDK is Kotlin's, and never if it is sorted or an `IdentityHashMap`. Refusing by class alone lost: Kotlin's `mapOf` is a `LinkedHashMap`, so one from Java would go on losing its order in silence. Going by the caller alone brought C735 back for a `listOf` that Java code passes on. So a list whose class is not public is copied for any caller.

**Test.** `KotlinMessagesTest.butNotOneThatIsSortedOrGoesByIdentity` and `norOneThatJavaCodeSendsUnlessItIsOnlyAList`. Both fail without the fix.

**Cost.** Such a send walks the top of the stack once; that was not measured. With Kotlin on the class path, Java's `Arrays.asList` is copied too. Any other mutable collection of Kotlin's that Java code passes on bare is refused, as at `3cbd999b`. Collections within a Kotlin class are copied as before, sorted ones too.
