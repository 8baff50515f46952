# C913. A widened reply arrives with numbers of the old width (partly open)

**Found by** a model's test of applications' types on three real nodes.

**How it showed.** `Pid<Set<Integer>> reply` became `Pid<Set<Long>>`. A new node asked an old one, got a set of `Integer`s, and `contains(7L)` was false.

**Cause.** A reply is a whole message, and is read with no type in mind. The request was readable whatever its pid's type argument.

**Fix.** A field whose pid takes whole numbers has a mark of their widths (`ValueClassMarks`). So has one that takes other scalars within a generic type, such as `Pid<Set<String>>`. A request with another mark is unreadable, so the call fails. A reply that is a record can be widened as before.

**What is open.** Nothing checks a bare collection that is sent to a name, or to a pid whose type is a variable, since no class file has its type. The manual allows changes only to fields.
A pid has no mark for the records and enums in its collections, so a change from `Pid<Set<String>>` to `Pid<Set<User>>` goes unnoticed. Their names may change, so one byte cannot stand for them. No fix was tried for either.
In each case the receiver gets elements of the sender's type.

**Test.** `TypeArgumentsTest#aRequestForAReplyOfAnotherWidthIsUnreadable` and `soIsOneForOtherBuiltInElements`. `soIsOneForRecordsInTheirPlace` and `BareCollectionsTest` show what is open.

**Cost.** Five bytes for each such field.
