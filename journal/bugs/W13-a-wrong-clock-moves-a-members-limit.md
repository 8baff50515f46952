# W13. With a wrong clock, a repeated join withholds posts, and numbers fall

**Found by** a tester of the chat, on real nodes.

**How it showed.** A room's node was 5 minutes ahead, and died. A member repeated its join on one device. Another, which had been away for 2 s, got `invalid_position` and none of five retained posts. The posts' numbers had fallen.

**Cause.** An epoch's offsets begin at its owner's time of day, and the join with the smallest offset counts as the first. A reader compared the offsets of two epochs in the same way when a room was joined again.

**Fix.** A member's repeated join that would sort before its first stores the first again (`Joins.repeating`). A reader never compares the offsets of two epochs, and asks the owner as it does with `FROM_ONE` ([T14](T14-offsets-of-two-epochs-are-compared.md)).

**Test.** `LateJoinTest#orIfTheRoomsNumbersHaveFallenSinceSheJoined` failed before. The reader's way is that of `ReaderStoriesTest`.

**What failed on the way.** Nothing.

**Cost.** A room that is joined again in another epoch begins with a fetch.

**What is left.** The numbers still fall, with a gap before them. `WrongClockTest` in `topics` shows that, and is expected to fail. The new owner has nothing of the dead one's, so it cannot tell this story from one with true clocks.
A cure would have to store each epoch's start before its first post, and was not built.
