# N1070. `whereIs` misses an entity that was reached

**Found by** a model's test of the core on real nodes (`verify/cases/timers`, `where-after-a-move`).

**How it showed.** After `moveTo` and `reach`, `whereIs` did not give the reached pid in 69 of 2,782 rounds.

**Cause.** A successor has a pid before it runs. A look-up called the name vacant during the next owner's claim, and N955 had mended only `moveTo`. It also said nobody while the name was won and the successor waited for its saved state.

**Fix.** No look-up is certain that an entity's name is vacant while some node has a grant of it. A node says if its busy name has a successor. In both cases `whereIs` looks again.

**Test.** `MoveAfterAMoveTest#norDoesWhereIsMissOneThatHasBeenReached` and `SlowLoadTest`.

**Cost.** One more answer on the wire. `whereIs` waits for the successor's start, and fails if that takes 5 s.
