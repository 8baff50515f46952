# W3066. A membership and the notices of marks appear after an erasure

**Found by** a model's test of erasures beside paused and cut-off nodes.

**How it showed.** An addition lay in a paused node's socket while its user or its room was erased, and then got 204. And a node that had been cut off told an erased user's read marks to 16 rooms after the heal.

**Cause.** A node that is silent during an erasure never hears of it. A first addition needs no tag, and a notice that has failed was tried again for ever.

**Fix.** A user's erasure marks its record for all rooms (`Stays.ANY_ROOM`), so each later addition needs a new tag, wherever it was held. A node answers 429 to an addition that may have waited through its pause, as it does to a post. Before a notice of a mark is tried again, the user's record is read, and only the rooms that it is still in are told. That mends it for a removed user too.

**Test.** `HeldTextsTest#aFirstAdditionOfAUserWhoWasErasedNeedsATag`, `PostInAPauseTest`, `LostNoticeOfAMarkTest#norForARoomThatTheUserIsNoLongerIn`, and the cases `conversations/paused-request-outlasts-an-erasure`, `tagged-addition-outlasts-an-erasure` and `erased-users-mark-is-told`.

**Cost.** One more commit for a user's erasure, and a second request for each addition of a name that was erased. A notice that is tried again reads a record.

**Still open.** A new post, or an addition to an erased room, that a *proxy* holds whole until after the erasure is carried out. Take one run in which the backend sends it before the erasure, and another in which it sends it afterwards, as it may. The nodes get the same bytes at the same times. Only a tag on every post and every addition could tell them apart. `HeldTextsTest#norDoesANewPostThatAProxyHasHeldOutlastAnErasure` is marked.
