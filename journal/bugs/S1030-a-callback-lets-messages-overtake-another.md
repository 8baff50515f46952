# S1030. One callback of a save lets messages overtake another

**Found by** a model's test of processes on real nodes. `3cbd999b` does the same.

**How it showed.** A save had two callbacks. One called `become` or `continueWith`, and that message was handled before the other callback. If it stopped the entity, the save was never answered.

**Cause.** The fix of [S668](S668-postponed-messages-overtake-a-callback.md) put all callbacks first in the mailbox, but only once.

**Fix.** They enter the mailbox one at a time, each ahead of whatever the one before has put first.

**Test.** `PauseTest#andAheadOfWhatAnotherCallbackPutsFirst`.

**Cost.** One more reference in a process that has pending actions.
