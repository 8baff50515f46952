# T250. A durable epoch returns after the topic was only in memory

**Open.** Found by a separate model review of [durable topics](../durable-topics.md), before any release had them.

**How it shows.** A kind is declared durable, then ordinary, and then durable again, as on nodes that differ in `serve --keep-posts 0`. Somebody who joined in between
can read the durable messages from before the join. A subscriber from that time gets a `Gap`, and then all that is on disk once more.

**Cause.** A limit of another epoch than the topic's is taken to be older, since no epoch returns. An ordinary owner does not touch the log, so the next durable one goes on with its epoch.

**Until it is mended,** declare a kind alike on all nodes, and never go back from durable.

**Options.** An ordinary owner could fence the log, but then each such topic would pay for a write. Better, the view could say which kinds are durable and since when: that would begin a new epoch, and a node that differs would not host the kind.

**Test.** `DurableStoriesTest#aLimitHoldsAlthoughTheKindWasNotDurableForAWhile`.
