# W20. A join is answered `done`, and then an older leave is told

**Found by.** A model review of the fix of [L2](L2-a-user-that-catches-up-overflows-its-sessions.md), on real nodes.

**How it showed.** A phone was thousands of posts behind. The laptop left a room, and then the phone joined it. The phone got `done`, `left` and `live`, in that order.

**Cause.** The user held the new list of rooms back with the posts, but sent the answer to the save at once. The session still read the room from before the leave, so it took the join for done.

**Fix.** While anything is held back for a session, the answer to its save waits in the same line (`Audience.answer`).

**Test.** `OrderOfAnswersTest`, which failed before.

**What failed on the way.** Nothing.

**Cost.** A join or leave of a session that is over 3 s behind is `unconfirmed`, though it takes effect. `Save` now names its session, and there is one more message between nodes, `Saved`.
