# S668. Postponed messages overtake a save's callback

**Found by** a model's test of processes.

**How it showed.** A handler saved and called `become`. A postponed message was handled before the save's callback, and if it stopped the entity, the save was never answered.

**Cause.** The callbacks were put first in the mailbox, and the postponed messages then before them.

**Fix.** `PendingActions.reorder` puts all of them in place, the callbacks last.

**Test.** `PauseTest#theCallbackRunsAheadOfPostponedMessagesAndContinuations`.

**Cost.** None.
