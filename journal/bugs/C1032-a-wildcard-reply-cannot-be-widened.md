# C1032. A reply to a wildcard or a `Recipient` cannot be widened (partly open)

**Found by** a model's test of the fix of C913 on three real nodes.

**How it showed.** A reply field of type `Pid<? super Set<Long>>` or `Recipient<Set<Long>>` got a set of `Integer`s from an older version, and `contains(7L)` was false.

**Cause.** `PidTypes` knew only `Pid`, and took a wildcard for its upper bound. So such a field had neither a mark nor a conversion.

**Fix.** A `Recipient` is treated as a `Pid`. A wildcard has the mark of its lower bound, so the request is unreadable, and the call fails instead of giving a wrong value.

**What is open.** The call with a wildcard should succeed. But the call may take more than the lower bound: one that fills both a `Pid<? super Set<Integer>>` and a `Pid<? super Set<String>>` would fail at a right reply, with only one version.

**What was tried.** The reply was converted if the request has no other pid. The marked test then passed. But the caller may also have given its pid to another process, whose right reply of `7` then arrived as `7L` (`WidenedRepliesTest#norDoesItNarrowWhatOthersMayAnswer`). That is a wrong answer in place of a failed call, so it was undone.

**Test.** `WidenedRepliesTest#aReplyToARecipientIsConverted` and `WidenedRepliesTest#aWildcardNeverGetsTheOldNumbers`. `WidenedRepliesTest#aReplyToAWildcardIsConverted` is marked, and shows what is open.

**Cost.** Twenty bytes for such a field with a mark.
