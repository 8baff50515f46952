# S1134. After a joined save and a `receive`, a message overtakes the save's callback

**Found by** a model's test of the core on real nodes. `3cbd999b` has it too.

**How it showed.** A handler joined its save, called `receive`, and then `continueWith`. That message was handled before the callbacks of the handler's saves, in 10 of 10 runs. If it stopped the entity, a confirmed save was never answered.

**Cause.** `receive` put the first callback into the mailbox in the middle of the handler. What the handler put first later went ahead of it.

**Fix.** Callbacks are released only between handlers.

**Test.** `PauseTest#aReceiveAfterAJoinedSaveLetsNothingOvertakeItsCallback` failed without the fix. On real nodes, the case `passivation/receive-lets-a-message-overtake`.

**Cost.** None.
