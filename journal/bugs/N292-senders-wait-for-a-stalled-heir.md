# N292. Senders wait for an heir that has stalled, and a last message is dropped

**Found by** `GoodbyeToAMovingRoomTest#theGoodbyeKeepsItsPlaceIfAnotherIsGivenUp`, after other changes had shifted its run, before [successors](../the-successors-mailbox.md) were released.

**How it showed.** A room was in its stop hook, and the thread for names on its heir stalled for 9 s. A user's goodbye to the room was dropped.

**Cause.** An heir was passed over only if it was unresponsive when the hand-over began. One that had fallen silent a moment before was awaited for as long as its stream lived, and the senders with it.

**Fix.** Until the heir has made the successor, it must stay a host that would be chosen. Otherwise the hand-over is called off, as if it had refused. No mail has gone there by then.

**Test.** That one, unchanged, and `theGoodbyeDoesNotWaitForAnHeirThatHasStalled`, which does not depend on a close race.
