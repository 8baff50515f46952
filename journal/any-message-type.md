# Any message type

**Problem.** Tried as a new user would, a protobuf message, a Kotlin `data class` and a `data object` all threw, even between two processes of one node.

## Where a codec is registered

| Option | |
| --- | --- |
| `builder.codec(...)` | Every send checks its message through a `ClassValue`, with no node at hand. A codec for each node would put a look-up on that path; a global one that builders change would make an answer depend on what was sent before. Not built |
| **A service on the class path** | A class's shape stays a fact of the class. Records never ask, so their path has no new step. It also holds in `Testbed`, and protobuf needs only a dependency |

## What is written

A new kind of value would have had to be taught to all that skips, merges and compares stored values. Instead such a value is written as a record with one field, its bytes, and none of that changed.
Its type's id has a mark of its own. Without that, a record that became a protobuf message of the same name would have read as an empty message.

## Kotlin

A codec would have hidden `var`s and mutable lists, and could not hold a pid. So data classes are taken apart like records. The order of their properties is read from the class file's `componentN`, which spares applications `kotlin-reflect`.

**A wrong guess.** The plan was to give a property its default argument whenever its field is missing. But zeros go missing by design: keys leave them out, and so does an older version when it saves. `retries = 0` would have come back as `retries = 5`.
So Kotlin classes write their zeros like any other value. `KotlinMessagesTest` has both ways.

**Not solved.** `listOf(a, b)` and `list + x` are mutable on the JVM, and stay refused. A send shares its message and cannot swap a part for a copy.

## What it costs

The median call by name from a plain thread, in microseconds, with a list of strings of about 20 characters. Three nodes with TLS ran in one JVM on 8 cores of a busy machine ([the program](../experiments/message-types/Timing.java)).
Each range is of three rounds after a warm-up.

| | Local | Remote | Local, and saved |
| --- | --- | --- | --- |
| 3 strings: record | 45-68 | 212-256 | 1,100-1,276 |
| protobuf | 50-59 | 237-264 | 1,099-1,342 |
| data class | 53-58 | 252-280 | 1,222-1,495 |
| 10,000 strings: record | 131-173 | 1,320-2,118 | 3,470-5,176 |
| protobuf | 247-300 | 1,236-1,808 | 2,694-4,046 |
| data class | 144-170 | 1,473-1,904 | 3,018-3,975 |

Only the local send of a large protobuf message stands out. It works out its size on the wire for the mailbox, once for each message.
That size alone would not do as a weight: a thousand small nested messages take 4 KB on the wire, and are a thousand objects. So objects are counted too, from one element of each repeated field.
