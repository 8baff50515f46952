# N3160. Offers take the room that was set aside for inherited mail

**Found by** a model's test of the fix of N3031 on real nodes. Release 0.1.0 has no inheritance, and loses that mail instead.

**How it shows.** Four hung entities with 42 MB of mail each move to a node with a heap of 768 MB. While their mail crosses, two slow entities there are offered 42 MB each. All offers are accepted, and both die of `MAILBOX_OVERFLOW`. Their monitors are told. It showed in 3 runs of 6.

**Cause,** by reading. `Successions` keeps the room that it has set aside to itself, so the budget by which offers are admitted knows nothing of it.

**Why it is open.** No fix has been tried. The budget could count that room until it is filled.

**Test.** None is marked, since it is a race. The case is `moves/offers-take-the-room-of-an-inheritance`.
