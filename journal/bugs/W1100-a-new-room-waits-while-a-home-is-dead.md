# W1100. While a home is dead, a join just after a sign-in is unconfirmed

**Found by** the audit of `workloads/node-death.json`. The fix of [W1013](W1013-a-search-beyond-a-cut-passes-for-complete.md) caused it.

**How it showed.** Two runs of three had unconfirmed joins or leaves that no event explained, or a member with only two of its three sessions in a room at the end. Their ledgers are gone. A smaller copy of the workload, with three times the joins and leaves, failed three times of three. Over 10 s after the death it had unconfirmed joins, sign-ins of over 5 s, and a post that was refused as `unavailable`.

**Cause.** A room that is new to a client waits for the search for unseen stays. Without one of its homes, each session's search was believed only after 5 s of its own, however long that home had been gone. A join has 3 s. In the ledgers, a user's other sessions also got the room up to 5 s after the join was done, and the end of a run does not wait for that. `Remainders` had the same wait.

**Fix.** The node's own recent past stands in for those 5 s (`PastMemberships.areAllIn`). A read is believed at once if, in the last 7 s, fewer than three nodes have been absent, the lease has had no hole, and the read has the span of each end of that user that the node has heard of. Otherwise the session waits as before. Once a search has told what it found, further rooms do not wait for it.

| Option | Why it lost |
| --- | --- |
| Believe any read while fewer than three nodes are away | A span that was just written may be on the dead home and two stand-ins |
| Answer the join before the room is live | The other sessions and the posts would still wait |

**Test.** `AbsentHomeTest#aNewRoomDoesNotWaitForTimeToPass` and `#norDoesOneThatTheUserHasJoinedAgain` failed without the fix. The smaller workload then passed three times of three. A denser one had 45 such joins before and none after. In those four runs, from 10 s after the death, no session got a room more than 10 ms after its join's answer.

**Cost.** Each node keeps the last 10 s of all users' ends, and at most 65,536. The wait remains in a node's first 7 s, after a hole in its lease, and when three nodes have been absent and one has just come back.
