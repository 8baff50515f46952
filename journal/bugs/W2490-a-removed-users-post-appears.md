# W2490. A removed user's post appears after the removal's answer

**Found by** a model's test on real nodes, with a link that stalled for 1.4 s: ten of twelve posts were published over a second after the 204. A post in a check could come 30 s late, and the promise had been weakened for that.

**Cause.** Only the session looked at the membership. A removal stopped new posts, and knew nothing of those that were on their way.

**Fix.** A post or an edit carries its session's finding that the user is a member, with the time and the record's version (`Standing`). The room's `Doorway` takes that word for 1.5 s, unless it is from before this run of the room or from before that user's removal. Otherwise the room reads the user's record itself. A removal tells the room before it answers. See [the design](../nothing-after-the-answer.md).

**Test.** `OnItsWayTest`, `LateStandingTest`, and `verify/cases/run . storms/on-its-way`.

**Second fix.** A room that gave no head within a second, while any node had lately fallen silent, counted as out of reach, and the removal waited only 1.5 s for it. But it might be slow, or out of this node's reach alone, and still be writing a post that it had let in. That shortcut is deleted. The test is `OnItsWayTest#aRemovalWaitsOutACommitOfARoomThatSeemsToBeAway`.

**Cost.** A post has about 25 bytes more between nodes, and its session and its room read the clock. A post that is late, slowly checked or the first to wake its room costs a read of one record. A removal takes one more round trip. It waits until the room or its next owner answers, and for 6.5 s at most.

**What remains.** If a room has no owner for all that time, its next one may find a post on the disks that had its place before the removal. That post comes before all that follow the answer. A post that is in a stalled link through a leave, a removal and a new join still appears. Deletions and signals are [W2881](W2881-a-removed-users-deletion-is-carried-out.md) and [W2883](W2883-a-removed-users-signal-arrives.md).
