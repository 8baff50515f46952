# W1015. A mark outlasts what a client remembers, and gives a needless gap

**Found by** a model's attempt to break the fix of [W1012](W1012-a-pruned-stay-is-not-told.md) on real nodes. That fix caused it.

**How it shows.** A laptop read ten stays whole. Its user then joined and left 1,000 rooms without posts. At its next sign-in the laptop got ten lost gaps. Nothing was lost.

**Cause.** By reading, stays without posts count towards the 1,000 rooms in a client's `left`, but not towards the 600 marks of `Pruning`.

**Test.** `PruningTest#aClientThatHasReadEverythingRemembersEachRoomWithAMark`, and the case `forgotten-mark` of `verify/cases/members`.

**Attempts.** None in code. Counting empty stays against the marks would turn this gap into a silent loss for a client that was away. Clients would have to forget the rooms without posts first, and `left` does not say which those are.

**Closed** by the [cursor](../a-cursor-for-returning-clients.md). For a client without one, stays without posts count towards the 600 rooms of which it is told. `MissedStaysTest#aStayThatItHasReadWholeGetsNoGapHoweverManyFollow` replaces the marked test.
