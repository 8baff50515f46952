# S670. A reminder is early by under a millisecond

**Found by** a model's test of applications.

**How it showed.** 115 of 965 handlers ran before their instant.

**Cause.** Times and delays were rounded down.

**Fix.** They are rounded up, and so is the present.

**Test.** `ReminderStoriesTest#itIsNotEarlyByAFractionOfAMillisecond`.

**Cost.** Up to 2 ms later.
