# S669. A reminder that receives another saves twice

**Found by** a model's test of the log.

**How it showed.** A reminder's handler took a second one with `receive`, joined a save and threw. The first came again, and its save counted twice.

**Cause.** The end of the inner reminder cleared the note of which one was ringing.

**Fix.** It restores the outer one.

**Test.** `ReminderStoriesTest#itGoesWithAJoinedSaveAlthoughItsHandlerHasReceivedAnother`.

**Cost.** None.
