# W1050. The audit drops the posts that come before a new room is live

**Found by** a model's trace of `RollingRestartTest`, which had failed in CI with a count of 1 in place of 0. CI's output does not say which count.

**How it showed.** With five times the joins and leaves of that test, three of eight runs had one or two missed posts and no gap. For each of them the ledger has a stray post of that user, within a millisecond of the room's `live`.

**Cause.** A room that has had posts since the join begins with them, and is `live` afterwards. The benchmark's client kept no position for a post of a room that it had not heard of. So the audit counted it as missed if it was made after the join's answer, and checked neither the order of such posts nor the right to them.

**Fix.** A post begins a room, as `docs/protocol.md` says. Such posts are still not timed. The client also brings `since`, or one that had lost its positions would get old stays again, which the audit now sees.

**Test.** `JoinCheckTest#postsThatComeBeforeANewRoomIsLiveAreNotMissed`, `#aHoleAmongThemIsALoss` and `#andNoneOfThemMayBeFromBeforeTheJoin`. All failed without the fix. `FaultCheckTest#aPostForANonMemberIsCaught` now demands five complaints for its post, in place of one.

**Cost.** Eight bytes for each of the benchmark's clients.
