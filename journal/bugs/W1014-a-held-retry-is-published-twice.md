# W1014. A retry that is sent in time and then held up is published twice

**Found by** a model's attempt to break the fix of [W663](W663-a-post-waits-in-a-socket.md) on real nodes. `3cbd999b` has it too.

**How it showed.** A post's answer was lost. The client sent it again 28 s later, and that link stalled for 55 s. All of 6 such posts were published twice.

**Cause.** A retry may be sent for 60 s, and `DatedPings` lets it take 60 s to arrive. A key lasted 75 s, which is enough only if the held copy is the first.

**Fix.** A key lasts for both times and the 15 s for queues: 135 s in a durable topic, and at least 55 s in others. A shorter way alone would not do, since the queues leave 3 s of those 15.

**Test.** `RetryKeysTest#aKeyLastsForARetryThatIsSentInTimeAndThenHeldUp`, and the case `held-retry` of `verify/cases/members`. Five tests in `RetryKeysTest` and `TopicLogTest` that wait for a key's end now wait longer, by just the 60 s or 20 s that it has gained.

**Cost.** By calculation, a durable topic's keys take 80% more heap and as much more reading when it opens. Its million keys last for 7,400 keyed messages a second, down from 13,300. An owner with no room to read keys back refuses keyed requests for 130 s in place of 70. None of that was measured under load.
