# T2882. A message's time goes back if a topic in memory is lost as the clocks are set back

**Found by** a model's reading of the journal, and then shown in the simulator.

**How it shows.** All clocks are set back by a minute, and the topic's node dies. Its next message is 38 s older than its last.

**Cause.** A move hands the last time on, and a durable topic has it on disk. A topic in memory loses it with its epoch.

**Fix.** Each node notes how far the agreed time had come when it surely went back (`AgreedTime.peakMillis`). A topic whose name shows that it had an owner begins its next epoch no earlier.

**Test.** `TimesOfMessagesTest#andAcrossTheDeathOfATopicInMemory` was marked.

**Cost.** Such a topic's times stand still until the clocks have caught up, also if it had no message while they were ahead.

**Still open.** A topic that nothing remembers cannot be told from a new one: after a restart of all nodes, or after [minutes of disuse](T1138-an-unused-topic-forgets-its-epoch.md). Nor does a node that has started since know the peak. `#norDoTheyGoBackAcrossARestartOfAll` is marked. To store the peak and begin every topic there would mend that. But then clocks that were a year ahead for seconds would have all topics in memory show one wrong time for a year, and `#butANewTopicHasThePresentTime` forbids that.
