# C731. A zero in an element is read as a default argument

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** A record became a data class with `mayWrite: Boolean = true`. The stored element `Grant(ada, false)` read as `Grant(ada, true)`.

**Cause.** The bytes of a record's key leave out its zeros, which the data class took for missing properties.

**The first fix** made such a read throw. That also met a `@JvmRecord` that gained a default argument, and a removal still went by the bytes alone.

**Fix.** Each row names the fields that its writer left out, so a row, not a place, says which element it is. `Codec.spelledOut` gives the bytes that say so by themselves.
Reads, subscribers, the index of spellings and the lookouts all go by those. A place can hold rows of two values, such as an old `Plan(a)`, which is `Plan(a, 100)`, and a new `Plan(a, 0)`.
A removal or `set` observes only its own value's rows there (`Sightings`). An entity puts no fence on such a place, since that would take both. Its late rows go by its notes.
An old version's `set` keeps the fields that the stored key left out. No key has moved.

**The old version's writes.** A version that lacks the field reads both values as one, and its removal or `set` took both. It could not know that the field has a default argument.
Now a row's omitted fields say so, and such a write is refused with `UNKNOWN_PARTS`. A row of format 7 does not say so, so there any omitted field that the writer lacks counts.

**Options that lost.** To refuse writes at a shared place leaves both elements stuck after "add the new, remove the old". To write zeros into new keys moves every stored key of such a class.

**Test.** `ChangedClassesTest.aZeroInAnElementIsNeverTakenForADefaultArgument` and `aRecordThatIsAnElementGetsTheDefaultArgumentOfANewProperty`, and `SharedPlacesTest`. `GeneratedTypesTest` reads such elements too.
`SharedPlacesTest#anOldVersionThatReadsThemAsOneMayChangeNeither` shows the refusal.

**Limits.** A default argument that varies, such as a random id, makes the element unreadable. An entry of over 4,096 rows is removed in parts, so the old version may meet the second value only after it has removed rows of the first. Its outcome is then unknown.
As with any two spellings, such a collection cannot be read in pages, nor such an entry be subscribed to by itself.

**Cost.** On a node that has registered a class with default arguments or a `Collection` field, a read parses the keys of each row once more. A row takes eight more bytes for each such field that its key leaves out. Speed was not measured.
