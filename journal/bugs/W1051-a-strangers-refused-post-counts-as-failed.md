# W1051. The audit counts a stranger's post as failed if it was first refused for overload

**Found by** the trace of [W1050](W1050-the-audit-drops-a-rooms-first-posts.md), in a run on four cores.

**How it showed.** A post counted as failed although its author's leave had been acknowledged before it was made.

**Cause.** As in [W852](W852-a-strangers-post-counts-as-failed.md), the audit knew a stranger's post by its first answer. This one first met a cold node's `overloaded`.

**Fix.** No post has failed whose author was surely outside the room for all of its time. Its refusal is still counted, and still needs an explanation.

**Test.** `MembershipCheckTest#soHasOneThatWasFirstRefusedForOverload` failed without the fix.

**Cost.** None.
