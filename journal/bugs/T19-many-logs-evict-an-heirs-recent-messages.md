# T19. Many lighter logs evicted a full heir's recent messages

**How it showed.** Two stores were each filled by 50 medium topics in 50 s. After the logs of one had moved to the other, its own topics had lost keys of their last 10 s. So a drain could give a gap, or publish a retry twice.

**Cause.** Only heavy logs made way for the heir's recent messages. Lighter ones were taken whole, and a ring evicts in the order of writing, so copies that were 50 s old pushed out messages that were new.

**Fix.** A light or medium log whose ring is the one that evicts keeps its last 10 s in any case. Its older messages are taken only in place of what is older still, or is in the second half of its time.

**Test.** `TopicLogTest#manyMediumLogsThatArriveLeaveTheRecentMessagesOfThoseThatAreThere`.

**What failed on the way.** Nothing, but the rule is not an eviction by age. If the last 10 s of the arriving logs take more than about a third of a full heir's budget, it still loses recent messages of its own. Their subscribers are told by a gap.
`TopicLogTest#soDoLogsWhoseLastTenSecondsTakeHalfOfTheBudget` shows that, and is marked as expected to fail. It takes older messages that arrive first: without them, recent ones of nearly half the budget left the heir its keys.

**Cost.** At a full heir, the logs that arrive last may keep only their last 10 s. Speed was not measured.
