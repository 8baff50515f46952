# C913. A widened reply arrives with numbers of the old width

**Found by** a model's test of applications' types on three real nodes.

**How it showed.** `Pid<Set<Integer>> reply` became `Pid<Set<Long>>`. A new node asked an old one, got a set of `Integer`s, and `contains(7L)` was false.

**Cause.** A reply is a whole message, and is read with no type in mind. The request was readable whatever its pid's type argument.

**Fix.** A field whose pid takes whole numbers has a mark of their widths (`ValueClassMarks`). A request with other widths is unreadable, so the call fails. A reply that is a record can be widened as before.

**Limits.** Nothing checks a bare collection that is sent to a name, or to a pid whose type is a variable, since no class file has its type. The manual allows changes only to fields.

**Test.** `TypeArgumentsTest#aRequestForAReplyOfAnotherWidthIsUnreadable`.

**Cost.** Five bytes for each such field.
