# W1221. After an upgrade, a stay that ended by a removal is skipped in silence

**Found by** a model's upgrade of real nodes from `3cbd999b` to `b09d7e51`.

**How it showed.** While a client was away, its user joined a room and was removed by the server API. After the upgrade the client got neither those posts nor a gap. If the user had joined again, the room went on beyond the hole. That hit 14 and 11 of 300 pairs of user and room.

**Cause.** `3cbd999b` stored a span only for a user's own leave. Its successor took a whole read of the spans for a whole list of stays.

**Fix.** A converted record says that it has forgotten stays. A client from before the conversion has no cursor, so each room in which it has not reached the first known stay begins with a lost gap. The conversion also assumes a removed stay between any two known ones, and after a room's last if `b09d7e51` has never run. A cluster that only `b09d7e51` has written gets none of this.

**Second fix.** A user of whom nothing at all was kept has no record, so its clients were told nothing, and a room that it joined again went on beyond the hole. The doubt now belongs to the cluster: where a format before 8 has had members, every client that comes back without a cursor is served as if its user's record had forgotten stays. No clock is compared, so this does not depend on `since`. `OldChatFoldersTest` failed without it.

**What no fix can do.** If a user's only stay in a room ended by a removal, `3cbd999b` has kept nothing, not even the room's name. A client that does not list that room is told `stays_forgotten`, and no gap.

Nothing else can stand in for it. That build stored a user's rooms in `rooms/USER`, `members/ROOM` and `left/USER`, and a removal took its rows out of the first two and wrote nothing to the third. A room's log names only authors. So the folder is the same, but for counters that name no key, whether the user was in room A or in room B. A gap for one of them would be false in the other history, and a gap for both would tell the user of a room that it was never in. Only a signal that names no room can be right in both, which is `stays_forgotten`. That build's `docs/protocol.md` promised no posts "when others removed the user", and it was never released.

In three later runs 1, 1 and 5 of 300 pairs were such stays, and no other lacked a gap. To give it one, the client would have to be told of every room that exists. From `b09d7e51` there was none.

**Test.** `MissedStaysTest#aRoomBeginsWithAGapIfAStayInItIsForgotten`, and the tests of the conversion.

**Cost.** Most of those gaps stand for no post. They recur for each new room until the client keeps a cursor.

**Still open.** What is left is a known issue, and `OldChatFoldersTest#theEarlierOneForgetsNoStayEither` is marked for it.
