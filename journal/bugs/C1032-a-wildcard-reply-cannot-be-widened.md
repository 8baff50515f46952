# C1032. A reply to a wildcard or a `Recipient` cannot be widened

**Found by** a model's test of the fix of C913 on three real nodes.

**How it showed.** A reply field of type `Pid<? super Set<Long>>` or `Recipient<Set<Long>>` got a set of `Integer`s from an older version, and `contains(7L)` was false.

**Cause.** `PidTypes` knew only `Pid`, and took a wildcard for its upper bound. So such a field had neither a mark nor a conversion.

**Fix.** A `Recipient` is treated as a `Pid`. A wildcard has the mark of its lower bound, so the request is unreadable, and the call fails instead of giving a wrong value.

**The rest.** The call with a wildcard should succeed. But the call may take more than the lower bound: one that fills both a `Pid<? super Set<Integer>>` and a `Pid<? super Set<String>>` would fail at a right reply, with only one version.

**What was tried.** The reply was converted if the request has no other pid. The marked test then passed. But the caller may also have given its pid to another process, whose right reply of `7` then arrived as `7L` (`WidenedRepliesTest#norDoesItNarrowWhatOthersMayAnswer`). That is a wrong answer in place of a failed call, so it was undone.

**Its fix.** The conversion belongs to one copy of the pid. Such a call gets a *twin*, a second pid that converts what it is sent and ends with the call. The request keeps the call's own pid and its marks, and further marks give the twin's number (`TwinMarks`). A reader of the same version ignores them, so pids stay equal. One whose marks differ reads the record again with the twin in that field. 0.1.0 skips the new marks, and finds the request unreadable as before.

| Option | Why it lost |
| --- | --- |
| Always send the twin | With one version, it would not equal the same call's pid in a field of another type |
| Convert only replies from other nodes | A third node may have the pid from a field that takes more |

**Test.** `WidenedRepliesTest#aReplyToAWildcardIsConverted` was marked, and passes. `BareCollectionsTest#soMayThatToAWildcard` has it between nodes. `#aWildcardNeverGetsTheOldNumbers` now has the pid of a process, which converts nothing.

**Cost.** Twenty bytes for such a field with a mark. With a call in it, forty more and a second pid. Between versions the request's constructor runs twice.
