# W13. With a wrong clock, a repeated join withholds posts, and numbers fall

**Found by** a tester of the chat, on real nodes.

**How it showed.** A room's node was 5 minutes ahead, and died. A member repeated its join on one device. Another, which had been away for 2 s, got `invalid_position` and none of five retained posts. The posts' numbers had fallen.

**Cause.** An epoch's offsets began at its owner's time of day, and the join with the smallest offset counts as the first. A reader compared the offsets of two epochs in the same way when a room was joined again.

**Fix.** A member's repeated join that would sort before its first stores the first again (`Joins.repeating`). A reader never compares the offsets of two epochs, and asks the owner as it does with `FROM_ONE` ([T14](T14-offsets-of-two-epochs-are-compared.md)).

Nodes also tell each other their time, and an epoch begins at the latest that its owner has heard of (`LatestTime`). They tell it when a link opens, every 10 s, and when it has risen by over 0.1 s, so a node that starts later learns it too.
Each reads its machine's time of day only when it starts, and goes on by its steady clock, so a jump changes nothing.

**Test.** `LateJoinTest#orIfTheRoomsNumbersHaveFallenSinceSheJoined` and the first two stories with a wrong clock in `WrongClockTest` failed before. The reader's way is that of `ReaderStoriesTest`.

**What failed on the way.** Nothing. To store each epoch's start before its first post was not built: no room could start while writes are refused, as in a cluster of three with one node down.

**Cost.** A room that is joined again in another epoch begins with a fetch. Each link carries one more message every 10 s, if a kind is numbered by the time of day.
One node that starts with its clock ahead now lifts the numbers of all later epochs, on every node.

**What is left.** The time is only in memory. If all nodes restart at once, with that clock put right, the numbers fall, with a gap before them. `WrongClockTest#andAlthoughAllNodesRestartWithThatClockPutRight` is expected to fail.
Each node could note the time in its folder. That was not built, and would make the numbers of a clock that is centuries ahead stay for good.
