# W1040. An imported stay in a room with no post gets a gap

**Found by** a model's run of four starved nodes for [L763](L763-thirty-machines-counted-losses.md): 5 gaps, all alike.

**How it showed.** An imported member left a room in which its clients had had no post. A client signed in with no position there, and got a `NEW_EPOCH` gap and then `left`. The room had one epoch, and its history lacked nothing.

**Cause.** It is what [W813](W813-a-gap-comes-before-an-imported-members-left.md) left. An import's join has no position, so the stay's two ends do not show that it was empty. `Remainders` reads the history, finds nothing, and takes that for posts that have expired.

**Fix.** The last of these was built, as `History.expired`. A durable topic knows where its first epoch began.

| Option | What stands against it |
| --- | --- |
| Tell no gap | A client whose posts have all expired would get only `left` |
| Read the offset as a time, and tell no gap if that is within the retention | It rests on clocks, and mends only young rooms |
| Have `history` say whether anything has expired | It is right, and changes the API and the wire |

**Test.** `MissedStaysTest#anImportedStayInARoomThatNeverHadAPostHasNoGap` failed before, and the next test keeps the gap for posts that have expired.

**Cost.** A client without a cursor is told nothing of such a stay, so its session reads two empty pages at each sign-in. The gap remains with `--keep-posts 0` and after a restore, where a room cannot rule out that it had posts. An import that a removal has ended gets its gap without a read.

**Still open.** `MissedStaysTest#norHasAnEmptyOneInARoomThatKeepsItsPostsInMemory` is marked. Take one run in which such a room has a post and then loses its node, and another in which it has neither. An import wakes no room, so both leave the same record and an empty room, and the first is owed its gap.
