# T210. An eviction forgets a key within seconds, so a retry is published twice

**Found by** the audit of `bot-feed`, in one run of five: "clients got more posts than were made", three times, around the kill.

**Cause.** A key went with its message. That workload's busiest room fills its node's 128 MiB in a few seconds. A client of the killed node sends its open posts again 3 to 10 s later,
and those that had been published before the kill were published again in the same epoch. The documents allowed that, but no client can know how long a busy room retains a post.

**Fix.** A topic's index keeps the row of an evicted message for its key, until that is 15 s old. The rows move with the log. They also keep the keys of [T40](T40-a-failed-copy-forgets-keys.md), so `BareKeys` is gone.

| Option | |
| --- | --- |
| Let the audit excuse it | The client would still get the post twice |
| Keep each key for the whole minute | Four times the heap, for retries that no client makes |
| One table for the node, outside the heap | A move must find one topic's keys. Not built |
| **15 s, in the topic's index** | A client's 10 s of retries, a request's 3 s, and slack |

**Test.** `TopicLogTest#aKeyOutlastsItsEvictedMessageForFifteenSecondsAlsoAcrossAMove`. The scenario `topics` no longer excuses a key that is forgotten within 15 s.
The tests of T19 took a known key as proof of a retained message, and now read the messages too.

**Cost.** Up to 64 bytes of heap for each such key, and at most an eighth of the heap. Beyond that, and beyond a topic's newest 393,216, keys are still forgotten early.

**On real nodes.** With posts of 2,500 to 3,000 bytes, four nodes of two cores and one kill, the first run before the fix had two such repeats. Three runs with it had none.

## The rest of it

**Found by** a model's test of histories. After 550,000 small messages to one topic, or 320,000 on a heap of 128 MB, a retry within 4 s was published again. Those are the two bounds under "Cost".

**Fix.** Keys have a table of their own, and only time removes one. With no room, the new request is refused. See [keys that last](../keys-that-last.md).

**Test.** `TopicLogTest#aKeyOutlastsAnyNumberOfMessages`, `#aFloodOfKeysFindsNoRoomUntilOldOnesHaveHadTheirTimeAndSparesAQuietTopic`. The second replaces a test that demanded early forgetting. Both fail with that put back, and `OwnedTopicTest` fails without the refusal.
