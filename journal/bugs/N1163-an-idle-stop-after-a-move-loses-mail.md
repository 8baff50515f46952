# N1163. A stop for idleness in the callback of the entity's own move loses messages

**Found by** a model's attempt to break the fix of N1133 on real nodes. `3cbd999b` has it too.

**How it showed.** `onIdle` called `moveTo`, which ended nothing, and stopped in its callback. Of 2,696 calls by name, 29 failed.

**Cause.** That callback did not count as one of `onIdle`, so senders were let go and its stop was an ordinary one.

**Fix.** Every callback of `onIdle` holds the senders back. The exception is gone.

**Test.** `IdleStopTest#aStopInTheCallbackOfItsOwnMoveTakesEffect` failed without the fix. On real nodes, `passivation/idle-stop-after-a-move-loses-mail` and `passivation/idle-stop-spins` pass.

**Cost.** Senders can wait for that callback for up to a second, as for any other.
