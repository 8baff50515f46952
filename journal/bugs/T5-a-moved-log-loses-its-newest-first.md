# T5. A moved log lost its newest messages first

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** Soon after a move of a full log, a subscriber that lacked one message got a gap, and a retry was published twice.

**Cause.** The copy was written newest first, and a ring evicts in the order of writing.

**Fix.** The header has each message's length. The heir reserves all places oldest first, and the copy fills them. A heavy log would likewise have pushed out all that a busy topic of the heir had, so it leaves out its own oldest messages rather than evict newer ones of the last 10 s.

**Test.** `MovingALongLogTest`, and two tests in `TopicLogTest`.

**What failed on the way.** Copying half the budget at most would have given up messages for which the heir has room.

**Cost.** A row takes 16 bytes in a header instead of 12, and 32 on the heap instead of 24. The heir takes the memory before it serves. Speed was not measured.

**Review.** Light and medium logs were taken whole, and many of them evicted all that a full heir had. That is [T19](T19-many-logs-evict-an-heirs-recent-messages.md). The rest was checked by reading.
