# T2432. A summary misreads a hole, and records that were cleared

**Found by** a model's tests of restores and of histories on real nodes. After a restore, a conversation had no last post although history had one. A list that met a room's erasure counted its 60 edits as unread.

**Cause.** A summary took a short page for the log's beginning, but a restore can leave a hole there. And it took a record without a payload for a message, although only a clearing that is later than the reader's head empties one.

**Fix.** `DurableKind.readBack` searches below holes. An empty record makes a summary or a scan begin again, with a head that the owner has confirmed. History and replays had the same fault, and called such a record unreadable. They now pass over it, as they would with the newer head.

**Tests.** `RevisedSummariesTest#theLastMessageIsFoundBelowWhatARestoreHasLost` and `#oneThatMeetsAClearingCountsAllOrNothing`, and `RevisionsTest#aReadThatMeetsAClearingTakesNoMessageForUnreadable`.
