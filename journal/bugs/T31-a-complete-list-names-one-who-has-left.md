# T31. A complete list names a subscriber that has left just after its move

**Found by** a model review of the chat, on real nodes.

**How it showed.** With no fault, a user moved, left a room within 2 s, and was told `done`. A list of members that was called complete still named it, for 15 of 20 users.

**Cause.** A subscriber's old node stands in for it for 2 s, and it is counted unless it is found elsewhere. One whose successor has left the topic is found nowhere.

**Fix.** Such a list still counts it, since it is more likely on its way, but is not called complete.

**Test.** `SlowRestartTest#oneWhoLeavesJustAfterARestartIsNotOnACompleteList` failed before. The review's story on real nodes now passes.
`TopicsTest#aSubscriberIsListedOnceWhileItMoves` demanded a complete list before the new run had subscribed, which was this bug. It now demands the same name and total in every list, and a complete one within 2 s.

**What failed on the way.** Nothing.

**Cost.** A list is not complete in the moment in which one of its subscribers moves or restarts.
