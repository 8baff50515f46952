# T1021. Keys that are read back have no bound

**Found by** a model's reading of what [T661](T661-a-clock-step-hides-keys.md), [T681](T681-old-keys-refuse-new-ones.md) and [T683](T683-expired-keys-are-read-back.md) had left.

**How it showed.** In the simulator, an owner read a topic's keys back whatever other topics had taken. A heap was not filled that way.

**Cause.** A new owner reads the keys of a log's last busy 75 s however long ago that was, and more where no steady clock vouches for a silence. They counted in no budget, so the heap that they took grew with the number of topics that opened.

**Fix.** They have a budget of their own, a fifth of the heap, and take their room page by page (`ReadBackShare`). A topic that finds none keeps no key, and refuses requests with keys as `Overloaded` until none of its old ones is promised. Subscribers and messages without keys are served. Dropping keys by the time of day lost, as in T681.

**Test.** `RetryKeysTest#anOwnerWithNoRoomToReadKeysBackRefusesKeysUntilNoneIsPromised` failed with the budget ignored. `#thatRoomIsFreeAgainOnceTheTopicLeavesOrForgetsThoseKeys` checks that it comes back.

**Cost.** Beyond about six million such keys for each GiB of heap, a topic that opens refuses keys for 70 s. A quarter of the budget is kept for quiet topics.

**Later.** That refusal had a hole: a client that went on retrying an accepted key was published twice once the 130 s were over. A topic without room now [looks the key up on disk](../late-retries.md), and refuses nothing. The first test is now `#anOwnerWithNoRoomToReadKeysBackKnowsThemAllTheSame`, which failed before.
