# S310. A reminder whose handler threw does not come again in an entity that is soon passivated

**Found by** the first test of reminders together with a durable topic, in a separate model review, before any release had it.

**How it showed.** In 40 seeds of 40, a reminder that should have come again after 5 s came over 40 s late. With a subscriber it had not come after 20 minutes. The entity's idle timeout was 300 ms.

**Cause.** Each run waited 5 s anew with a reminder that an earlier one had not got through. A run that was passivated sooner never got there.
Without a topic, passivation closes the log, and so forgets the crash. A topic's owner keeps it open, for as long as the topic has a subscriber.

**Fix.** The 5 s count from the first run after the crash.

**Test.** `DurableRemindersTest#oneWhoseHandlerThrewComesAgainAlthoughNoRunLastsFiveSeconds`.
