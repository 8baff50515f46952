# T2597. One room's keys stop the other rooms of its node

**Found by** a model's test of the chat's limits on real nodes.

**How it shows.** An import of 525,000 keyed posts takes 20 s on a heap of 256 MB, and stops. Twelve other rooms then refuse posts as `overloaded` for 115 s. By calculation, the chart's heap needs 37,000 posts a second for this.

**Cause.** One topic may take three quarters of `KeyBudget`, and then no table of over 4 KiB may grow. Keys stay for 135 s.

**Fix.** A table may grow only to three times the room that it leaves. So the largest is refused first, and a third of its size is then still free for the others. The last eighth stays with the quiet topics.

**Option that lost.** A durable topic could forget its recent keys early, and find them among the stored ones. That would never refuse, but topics in memory would still need this rule.

**Test.** `TopicLogTest#aFloodOfKeysLeavesOtherTopicsRoomForThousands`. The case `limits/one-room-takes-all-keys` shows it on real nodes.

**Cost.** One topic gets at most 66% of the budget, where it got 75%.
