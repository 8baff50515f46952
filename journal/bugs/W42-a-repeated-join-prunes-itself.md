# W42. A repeated join prunes what it has stored, and an earlier leave then undoes it

Nothing is pruned any more: since users have [notes](../notes-of-the-chats-users.md), a repeated join stores the first position again. The staged test went with the pruning, and `JoinInACutTest` shows that such a join wins over an older leave.

**Found by** a model review of the chat, on five real nodes.

**How it showed.** A member's leave was `unconfirmed` in a cut. Two of its devices then joined at once on the larger side, and both got `done`. After the heal 3 of 20 such users were out of the room for good.

**Cause.** A repeated join stores a position of its own, which a leave in doubt has not seen, and then prunes those between the first and its head. But a join that follows an open or unconfirmed one stores that one's position, which is before its head. So it pruned that.

**Fix.** A join spares what it has stored, and what later joins of the room have stored until it prunes (`Memberships.Pruning`).

**Test.** `LateJoinTest#aRepeatedJoinThatFollowsAnUnconfirmedOneDoesNotTidyItselfAway`, which failed without the fix.

**What failed on the way.** Nothing.

**Cost.** An empty list for each user.
