# T19. Many lighter logs evicted a full heir's recent messages

**Found by** a model review of the first fixes of topics.

**How it showed.** Two stores were each filled by 50 medium topics in 50 s. After the logs of one had moved to the other, its own topics had lost keys of their last 10 s. So a drain could give a gap, or publish a retry twice.

**Cause.** Only heavy logs made way for the heir's recent messages. Lighter ones were taken whole, and a ring evicts in the order of writing, so copies that were 50 s old pushed out messages that were new.

**Fix.** Light, medium and heavy topics each have six rings in place of one. A message that arrives goes to the ring for its age: one for each 2 s of the last 10 s, and one for all that is older. A segment expires with its newest message,
and the segment that expires first is evicted. So the heir's messages outlast all that arrived and is older, to within about 2 s.

The sixth ring mixes all ages over 10 s. So a light or medium log's older messages are taken only in place of what is older still, or is in the second half of its time.

**Test.** In `TopicLogTest`: `manyMediumLogsThatArriveLeaveTheRecentMessagesOfThoseThatAreThere`, `soDoLogsWhoseLastTenSecondsTakeHalfOfTheBudget` and `whatHasArrivedMakesWayForNewerMessagesAsItGrowsOld`. The last two were seen to fail with one ring.

**What failed on the way.** The first fix had only the rule for older messages. If the last 10 s of the arriving logs took over about a third of a full heir's budget, it still lost recent messages of its own.
If the last 10 s of all topics do not fit the budget, some must go, and subscribers are told by a gap.

**Cost.** At a full heir, the logs that arrive last may keep only their last 10 s. Up to 18 segments are partly used, where 3 were, so a budget under 8 MiB has smaller segments. Speed was not measured.
