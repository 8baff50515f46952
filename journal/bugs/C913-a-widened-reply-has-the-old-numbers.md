# C913. A widened reply arrives with numbers of the old width (partly open)

**Found by** a model's test of applications' types on three real nodes.

**How it showed.** `Pid<Set<Integer>> reply` became `Pid<Set<Long>>`. A new node asked an old one, got a set of `Integer`s, and `contains(7L)` was false.

**Cause.** A reply is a whole message, and is read with no type in mind. The request was readable whatever its pid's type argument.

**The first fix** marked a field with the built-in types that its pid takes, and a request with another mark was unreadable. So a reply could no longer be widened, and records and enums went unnoticed.

**Fix.** When a call's pid leaves its node in a field, the call learns that field's type (`PidTypes`). It converts the numbers of its reply, and fails at an element of another type.
Any other pid has the mark, which is now a hash of the names of all types within what it takes, records too. So has a call that another node passes on, or whose reply is a generic record.

**What is open.** Nothing checks a bare collection that is sent to a name, or to a pid whose type is a variable. The receiver gets elements of the sender's type.

| Option | Why it fails |
| --- | --- |
| Convert or check at the receiver | It has no type to go by. A lambda that is a `Behavior<Set<Long>>` can compile to the same bytes as one that is a `Behavior<Set<Integer>>`, and the same message is right for one and wrong for the other |
| Refuse every such message between nodes | That breaks programs with only one version, whose messages the manual allows. It was not built |

The first row was checked with `javac` 25: the two class files had the same SHA-256. The senders are the same too, so the whole cluster cannot tell the right program from the wrong one, and no fix is possible while such messages are allowed.

**Test.** `BareCollectionsTest` has the calls, and `TypeArgumentsTest` the marks. `BareCollectionsTest#aHolderNeverGetsElementsOfAnotherType` is marked, and shows what is open.

**Cost.** Twenty bytes for a field with a mark. A call takes one more reference, and walks through a reply that is a collection. An interface within a marked pid's type needs a `@TypeName` to be renamed.
