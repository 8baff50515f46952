# W880. A leave that comes before the news of the join stores no end

**Found by** a model's test of clients that return after stays that they missed.

**How it showed.** While a laptop was away, the API added its user to a room and posted there. The user's phone left the room before its session had heard of the join. The laptop then got `gap` and `left`, and no post.

**Cause.** A session reads the room's head for a leave only if the room is on its list. Without a head, the span ends where it begins. [W872](W872-a-stay-without-an-end-is-not-told.md) told clients of such a span, and left this cause.

**Fix.** The user, who knows whether the leave ends a membership, reads the missing head, and the room's later changes wait for that. If posts are on disk and the head cannot be had, the leave is refused, like any other. Letting the session read the head of every room would be simpler, but anyone could then open any room without `mayJoin`.

**Test.** `UnlistedLeaveTest`.

**Cost.** Such a leave takes one more round trip, and with posts on disk it needs its room in reach. With posts only in memory it does without an end for a while after a node has fallen silent, and clients then get a `gap` ([W1010](W1010-a-second-stay-without-an-end-passes-for-told.md) was one that did not). The end cannot be read afterwards, since a later head may lie beyond the answer to the leave.
