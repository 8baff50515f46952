# W44. The leave of a withheld room is `done` while the user is still in it

No room is withheld any more, since users have [notes](../notes-of-the-chats-users.md). The fix and its test went with that.

**Found by** reading. It had been mended within the cure of [W5](W5-left-is-told-for-an-unconfirmed-leave.md) by two homes, and came back when that was undone.

**How it showed.** In a staged story the leave was acknowledged while the user's replica still showed the room. The client got `done` before `left`, and the user went on serving the room.
It did not show in 25 leaves of a withheld room on six nodes in one JVM, where the user believed each leave in time, or the leave was `unconfirmed`.

**Cause.** A leave was done once the session did not read the room. It does not read a withheld room either.

**Fix.** A leave also waits until the room is no longer withheld (`Change.hasLeft`).

**Test.** `WithheldLeaveTest`. Both its stories failed before.

**What failed on the way.** Nothing.

**Cost.** Such a leave is `unconfirmed` if the user takes over 3 s to believe it, like that of any other room.

**Review.** A model review read the change, and found no fault. In the runs on real nodes that [W5](W5-left-is-told-for-an-unconfirmed-leave.md) tells of, every device ended in its user's rooms. They did not aim at the leave of a withheld room.
