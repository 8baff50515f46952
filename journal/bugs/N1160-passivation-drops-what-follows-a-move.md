# N1160. Passivation drops what is chained to a move that ended nothing (open)

**Found by** a model's attempt to break the fix of N1133 on real nodes. `3cbd999b` has it too.

**How it showed.** An entity put a callback on its own `moveTo(node).thenCompose(work)`. It was on that node already. It was passivated during the work, and its caller got `SHUTDOWN`, in 10 of 10 runs.

**Cause.** No stop waits for a stage that is derived from the entity's own move, since the move may be waiting for that stop.

**Fix.** None, and none was built. To count such stages once the move has answered would make a chain of two moves, or of a move and a stop, wait for itself until the stop's timeout.

**Test.** `IdleStopTest#passivationWaitsForWhatFollowsAMoveThatHasEndedNothing`, marked. On real nodes, the case `core-4/passivation-drops-a-moves-callback`.

**Cost.** None.
