# C1033. A call with a widened reply is unreadable beside another pid

**Found by** a model's test of the fix of C913 on three real nodes.

**How it showed.** In `Watch(Pid<List<String>> listener, Pid<Set<Long>> reply)` only the reply was widened. The call failed with `NO_CONNECTION`, also with a null listener.

**Cause.** If one marked field held no call, `ValueClassMarks` wrote the marks of all fields.

**Fix.** It decides for each field.

**Test.** `WidenedRepliesTest#eachPidOfARequestIsJudgedAlone`.

**Cost.** The marks of such a request are encoded each time that it is sent.
