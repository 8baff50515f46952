# W13. With a wrong clock, a repeated join withholds posts, and numbers fall

**Found by** a model review of the chat, on real nodes.

**How it showed.** A room's node was 5 minutes ahead, and died. A member repeated its join on one device. Another, which had been away for 2 s, got `invalid_position` and none of five retained posts. The posts' numbers had fallen.

**Cause.** An epoch's offsets began at its owner's time of day, and the join with the smallest offset counts as the first. A reader compared the offsets of two epochs in the same way when a room was joined again.

**Fix.** A member's repeated join that would sort before its first stores the first again (`Joins.repeating`). A reader never compares the offsets of two epochs, and asks the owner as it does with `FROM_ONE` ([T14](T14-offsets-of-two-epochs-are-compared.md)).

Nodes also tell each other their time, and an epoch begins at the latest that its owner has heard of (`LatestTime`). They tell it when a link opens, every 10 s, and when it has risen by over 0.1 s, so a node that starts later learns it too.
Each reads its machine's time of day only when it starts, and goes on by its steady clock, so a jump changes nothing.

**Test.** `LateJoinTest#orIfTheRoomsNumbersHaveFallenSinceSheJoined` and the first two stories with a wrong clock in `WrongClockTest` failed before. The reader's way is that of `ReaderStoriesTest`.

**What failed on the way.** Nothing. To store each epoch's start before its first post was not built: no room could start while writes are refused, as in a cluster of three with one node down.

**Cost.** A room that is joined again in another epoch begins with a fetch. Each link carries one more message every 10 s, if a kind is numbered by the time of day.
One node that starts with its clock ahead now lifts the numbers of all later epochs, on every node.

**A restart of all nodes.** At first the time was only in memory, so the numbers fell if all nodes restarted at once with that clock put right. Now each node notes it in its folder's file `time`, 4 s ahead, every 2 s and when it has risen by over 0.1 s, and a start goes on from there (`NotedTime`).
`WrongClockTest#andAlthoughAllNodesRestartWithThatClockPutRight` was expected to fail, and now passes. `NotedTimeTest` has a real folder. Nothing waits for the note, so it helps only if some node's disk has taken one of the last 4 s, and is not put back to an older copy.

That costs one small synced write every 2 s, if a kind is numbered by the time of day. A restart in under 4 s lifts the numbers by the rest. The numbers of a clock that was far ahead now stay, until that file is deleted in every folder while all nodes are stopped.
