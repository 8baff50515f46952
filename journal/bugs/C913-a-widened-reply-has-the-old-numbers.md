# C913. A widened reply arrives with numbers of the old width

**Found by** a model's test of applications' types on three real nodes.

**How it showed.** `Pid<Set<Integer>> reply` became `Pid<Set<Long>>`. A new node asked an old one, got a set of `Integer`s, and `contains(7L)` was false.

**Cause.** A reply is a whole message, and is read with no type in mind. The request was readable whatever its pid's type argument.

**The first fix** marked a field with the built-in types that its pid takes, and a request with another mark was unreadable. So a reply could no longer be widened, and records and enums went unnoticed.

**Fix.** When a call's pid leaves its node in a field, the call learns that field's type (`PidTypes`). It converts the numbers of its reply, and fails at an element of another type.
Any other pid has the mark, which is now a hash of the names of all types within what it takes, records too. So has a call that another node passes on, or whose reply is a generic record.

**Whole messages.** Nothing checked a collection or a generic record that was sent to a name or an entity, or to a pid whose type is a variable. The receiver has no type to go by: a lambda that is a `Behavior<Set<Long>>` compiles to the same bytes as one that is a `Behavior<Set<Integer>>`.
So the sender refuses such a message for any name, and for an entity's pid on another node, since that may come from a look-up. A field of a generic type whose pids take a type argument now has a mark of those arguments.

Stored values, topics, groups and factories are declared with a `Class`. A program that wants typed elements there needs an unchecked cast, and the compiler says so. They stay as they are.

**Bare pids.** A pid that is itself the whole message to a name or an entity has no field, and so no mark. If it takes a collection, and two versions differ in its elements, the reply had the sender's.
The first form of the rule refused such pids too. That broke eight of the project's own tests, which send a bare pid that takes no collection, as many programs will. Refusing only the generic reply would fail on another node alone, and in the receiver.
So a call whose request is its bare pid now fails at a generic reply, in the caller and on any node (`UntypedRecipients`). `BareCollectionsTest#norDoesACallerWhoseRequestIsItsBarePid` was marked, and passes.

**The bare pid of a process** that itself takes collections was the last gap. A lambda does not show what it takes, and refusing every generic message to such a process would hit senders that have its pid from a typed field. So the rule is on the one copy: a pid that comes from another node to a name's holder as a whole message refuses generic messages, as an entity's pid does (`RemotePid.Unchecked`). The sender of the reply gets the error, which says what to do. If it passes the pid on in a record, that field's type vouches for it, as a cast would.

**Test.** `BareCollectionsTest` has the calls and the refusals, and `TypeArgumentsTest` the marks. The marked `aHolderNeverGetsElementsOfAnotherType` now also demands the refusal, and so does `norDoesAProcessThatSendsItsOwnBarePid`.

**Cost.** Twenty bytes for a field with a mark. A call takes one more reference, and walks through a reply that is a collection. An interface within a marked pid's type needs a `@TypeName` to be renamed.
A send by name looks its class up in a `ClassValue`. Programs that sent such messages by name must wrap them. So must one that answers such a bare pid with a collection, which 0.1.0 allowed.
