# S1035. A callback's own save is not answered if the next callback stops

**Found by** a model's attempt to break the fix of [S1030](S1030-a-callback-lets-messages-overtake-another.md) on real nodes. `3cbd999b` does not have it.

**How it showed.** A write had two callbacks. The first saved again, and was to reply in that save's callback. The second stopped the entity. The reply never came, in 4 of 4 runs.

**Cause.** That fix queued the callbacks of the new save behind those that were left of the old one.

**Fix.** The callbacks of the latest handler's saves go ahead of those that still wait, and keep their own order.

**Test.** `PauseTest#aSaveThatACallbackMakesIsAnsweredBeforeTheNextCallbackStops`.

**Cost.** One more reference in a process that has pending actions.
