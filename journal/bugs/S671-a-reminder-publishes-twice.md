# S671. A reminder that joins `whenDurable()` publishes twice

**Found by** a model's test of the log.

**How it showed.** A reminder's handler published, joined `whenDurable()` and threw. The reminder came again, and so did the message.

**Cause.** The join writes at once. A reminder went only with a save, and this handler had none.

**Fix.** Taking a reminder opens the handler's save, so every write of that handler takes the reminder away. The manual names this join beside that of a save.

**Test.** `HandlerWritesTest#aReminderGoesWithTheMessageThatItsHandlerWaitsFor`.

**Cost.** Postponing a reminder costs one commit.
