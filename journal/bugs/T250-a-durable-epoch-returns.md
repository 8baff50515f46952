# T250. A durable epoch returns after the topic was only in memory

**Found by** a separate model review of [durable topics](../durable-topics.md), before any release had them.

**How it showed.** A kind is declared durable, then ordinary, and then durable again, as on nodes that differ in `serve --keep-posts 0`. Somebody who joined in between
can read the durable messages from before the join. A subscriber from that time gets a `Gap`, and then all that is on disk once more.

**Cause.** A limit of another epoch than the topic's is taken to be older, since no epoch returns. An ordinary owner does not touch the log, so the next durable one goes on with its epoch.

**Fix.** The view lists the durable kinds, for good. A durable owner serves only once its view lists the kind, and an ordinary one only while its view does not.
So it would now take an ordinary node that wins the name after a durable owner, and still lacks the view that this owner had at its start. That can be only while a kind is made durable without stopping all nodes.

**Dropped.** An ordinary owner could fence the log, but each such topic would pay for a write. Epochs ordered by time would show that a limit is newer, but not where it lies in the older epoch.

**Test.** `DurableStoriesTest#aDurableKindHasNoOrdinaryOwner`.

**The remaining case did not show.** An ordinary node whose views were held back served none of the kind's topics once the durable owner had died or gone idle (`#norHasItOneThatLacksTheViewWhichMadeItDurable`). The likely reason is that `HolderLookup` does not believe that a name is free by a view that its node lacks.
