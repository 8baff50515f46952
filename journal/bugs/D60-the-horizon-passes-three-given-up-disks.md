# D60. The horizon passes three disks that were given up, though they can still come back

**Found by** a separate model review of [the horizon](../the-horizon.md), by reading and then in the simulator, before any release had it.

**How it showed.** Three nodes acknowledged a write beyond a cut, and were given up with `down`, which advises to keep their disks and start them. When one was started, its store was stale and was set aside. Before the horizon, that had brought the write back.

**Cause.** Only listed nodes held the horizon back.

**Fix.** While three or more names are given up, the horizon waits until an operator runs `accept-loss`. `status` asks for that.

**Test.** `GivenUpTest#theirDisksStillBringTheWriteBackUntilTheirLossIsAccepted`. The operators of the scenarios `horizon` and `entity-writes` now give that command too.

**Cost.** One more command after such a disaster, or after a restore from snapshots. Until then fences stay, and an agreed read is unsure while any member is away.
