# W1040. An imported stay in a room with no post gets a gap

**Found by** a model's run of four starved nodes for [L763](L763-thirty-machines-counted-losses.md): 5 gaps, all alike.

**How it showed.** An imported member left a room in which its clients had had no post. A client signed in with no position there, and got a `NEW_EPOCH` gap and then `left`. The room had one epoch, and its history lacked nothing.

**Cause.** It is what [W813](W813-a-gap-comes-before-an-imported-members-left.md) left. An import's join has no position, so the stay's two ends do not show that it was empty. `Remainders` reads the history, finds nothing, and takes that for posts that have expired.

**Fix.** **Open.** None of these was built.

| Option | What stands against it |
| --- | --- |
| Tell no gap | A client whose posts have all expired would get only `left` |
| Read the offset as a time, and tell no gap if that is within the retention | It rests on clocks, and mends only young rooms |
| Have `history` say whether anything has expired | It would be right, and changes the API and the wire |

**Test.** `UnseenMembershipsTest#anImportedStayInARoomThatNeverHadAPostHasNoGap`, marked.

**Cost.** A durable run of the benchmark can fail on such a gap.
