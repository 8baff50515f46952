# C731. A zero in an element is read as a default argument (partly open)

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** A record became a data class with `mayWrite: Boolean = true`. The stored element `Grant(ada, false)` read as `Grant(ada, true)`.

**Cause.** The bytes of a record's key leave out its zeros, which the data class took for missing properties.

**Fix.** Each row names the fields that were left out. A read puts them back, and throws if the key is then another value than by its bytes alone (`Codec.checkDefaultArguments`).

**What is open.** That is an error where the right value would be better. It also meets a `@JvmRecord` that is an element or key and gains a property whose default argument is not zero. To give the right value, a removal would have to find the element too, but a place can then hold rows of two different values, and the index of spellings knows only places. A removal therefore still goes by the bytes alone.

**Test.** `ChangedClassesTest.aZeroInAnElementIsNeverTakenForADefaultArgument` fails at `3cbd999b`. `aRecordThatIsAnElementGetsTheDefaultArgumentOfANewProperty` shows what is open. `GeneratedTypesTest` found it too, and leaves out the last read of such elements.

**Cost.** On a node that has registered a class with default arguments, a read parses the keys of each row once more. Speed was not measured.
