# W2760. A notice of a read mark is lost with its node

**Found by** a model's reading of the path of a notice, after [W2598](W2598-presence-is-late-in-a-crowd.md).

**How it showed.** A mark is `done`, and the user's other device is never told. It has no close and no gap either, so nothing makes it ask again. The manual allowed that "with a node".

**Cause.** The node that wrote a mark told it once. The notice was gone if that node ended or lost a stream, could not read who is present, asked a home that lacked the newest entry, or had its signal refused. The session also dropped one while it was interrupted or lacked the room, and never noticed a hole in a room's signals.

**Fix.** The writer tries again whatever it sees fail, unless the user has been erased since. For the rest, a session that may have lost a notice reads its marks again, and those of the rooms to which it listens, and tells them all. Every session that watches does so after a node has come or gone. `MarkReviews` lets 200 a second begin for each core, as recovery, and none while the node sheds load.

**Test.** `LostNoticeOfAMarkTest`.

**Cost.** After a node has come or gone, each watching client gets its marks once more, and its node reads one record for it and one for each member of the small rooms to which it listens. `watch_reads` takes one more read of three homes.

**The option that lost.** A notice that says "ask again" is less code, but clients of 0.1.0 would ignore it, and all others would ask for their lists at once, in the middle of a recovery.
