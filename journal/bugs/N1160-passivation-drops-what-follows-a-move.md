# N1160. Passivation drops what is chained to a move that ended nothing

**Found by** a model's attempt to break the fix of N1133 on real nodes. `3cbd999b` has it too.

**How it showed.** An entity put a callback on its own `moveTo(node).thenCompose(work)`. It was on that node already. It was passivated during the work, and its caller got `SHUTDOWN`, in 10 of 10 runs.

**Cause.** No stop waits for a stage that is derived from the entity's own move, since the move may be waiting for that stop.

**Fix.** Such stages count as ordinary work once the move has answered (`AfterOwnEnd`).

**Test.** `IdleStopTest#passivationWaitsForWhatFollowsAMoveThatHasEndedNothing` was marked, and passes unchanged. On real nodes, the case `passivation/passivation-drops-a-moves-callback`.

**Cost.** A chain of a move that moves nothing and then a stop, on the entity itself, waits for itself. It takes 10 s and reports an unconfirmed stop, but loses nothing.
