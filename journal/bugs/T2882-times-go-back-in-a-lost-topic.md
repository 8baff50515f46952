# T2882. A message's time goes back if a topic in memory is lost as the clocks are set back

**Found by** a model's reading of the journal, and then shown in the simulator.

**How it shows.** All clocks are set back by a minute, and the topic's node dies. Its next message is 38 s older than its last.

**Cause.** A move hands the last time on, and a durable topic has it on disk. A topic in memory loses it with its epoch.

**Why it is open.** No fix has been tried. Nothing of such a topic outlasts its node, so the time would have to be stored.

**Test.** `TimesOfMessagesTest#andAcrossTheDeathOfATopicInMemory` is marked.
