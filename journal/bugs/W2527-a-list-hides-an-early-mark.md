# W2527. A list hides a mark from before the join

**Found by** three of a model's tests on real nodes, with no fault.

**How it showed.** A member who was added with `history=all` marked an earlier post. That was `done`, and `reads` showed it, but the list of conversations had no `read`.

**Cause.** The list dropped a mark below the join, so that it could count from the join.

**Fix.** It shows the mark, as `reads` does, and counts from the later of the two.

**Cost.** None. A member who has left and joined again now sees its old mark in the list too.

**Test.** `ConversationsTest#aListShowsAMarkFromBeforeTheJoinAndCountsFromTheJoin`.

**A judge was wrong.** The chat's checker counted `unread` from any mark that a row shows, although the protocol counts what follows both the mark and the join. No row had shown an earlier mark before, so it now failed 254 times in one run. It takes the join for the start unless the marked post surely follows that, and is otherwise unchanged. It is kept as `verify/chat-checker`.
