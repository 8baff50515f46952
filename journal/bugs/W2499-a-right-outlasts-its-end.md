# W2499. A right outlasts its end

**Found by** models' tests on real nodes, in two ways. A user who had left and was then removed resumed an older snapshot, and got a post with a text from after the removal. A list of members was read and sent after its asker's removal.

**Cause.** Each went by an answer from before: the end of the stay, and the membership before the hook.

**Fix.** If an ended stay has a post that was edited after its end, the session reads the user's record. For a removed user that post is a gap. One who has only left still gets it, since a leave must cost no post. A list looks at the membership again before it is sent.

**Test.** `LateStandingTest` and `ListAndWatchHooksTest`.

**Cost.** One read of a record for each such page.

**What remains.** A user who is added again after the removal gets such a post as it now stands.
