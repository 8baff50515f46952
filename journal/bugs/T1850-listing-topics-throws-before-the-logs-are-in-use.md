# T1850. Listing a shard's topics throws before the logs are in use

**Found by** its test. It was never released.

**Cause.** `TopicKind.ids` checked its shard against a count that is 0 until the cluster has logs, and threw `IndexOutOfBoundsException`.

**Fix.** Its future fails until then, as that of `latestTimes` does.

**Test.** `FuturesOfAClosingNodeTest`.
