# W1162. While three nodes are away, a returning client gets a needless gap

**Found by** a model's attempt to break the fix of [W1150](W1150-a-known-stay-hides-a-later-one.md) on real nodes. That fix caused it, and is kept, since it ended a silent loss.

**How it showed.** One zone of three was dead, and a node was added. All of 30 tablets that had read everything got a lost `gap` before `left`, in two runs. Without the new node none did, unless the user had made 205 stays meanwhile. Nothing was lost.

**Cause.** A stay may be stored only on three absent nodes. A node rules that out if it has heard of every end since they went, and finds a span for each. It no longer can once any node has started, or a span was pruned.

**Fix.** A majority of [one record](../one-record-for-each-user.md) has every stay, so no read is in doubt.

**Test.** `AbsentHomeTest#aClientThatLacksNothingGetsNoGapThoughOlderSpansWerePruned`, marked as a race, since it showed in one run of two. `MissedStaysTest#aClientThatLacksNothingGetsNoGapAfterManyStays` replaces it. On real nodes, the case `members/gaps-after-a-lost-zone`.

**Cost.** None.
