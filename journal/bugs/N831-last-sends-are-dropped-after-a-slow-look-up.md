# N831. An ended process's sends by name are dropped after a slow look-up

**Found by** a model's review of [the outbox](../the-outbox.md), and shown in the simulator.

**How it showed.** A process sent to a registered name and ended, while its node's look-ups stalled for 3.8 s. The holder was in reach, and never got the message. It did get that of a sender that lived on.

**Cause.** A process's `Down` must follow its messages, and come within 5 s. So its outbox has a flat 3.5 s (`ProcessTiming.AFTER_THE_END`). Only a receiver that watches the sender learns of the drop.

**Fix.** None yet. [N750](N750-a-stopped-worker-loses-its-sends.md) mended the drop at a kill.

**Test.** `UnfoundHolderTest#lastWordsOutlastASlowLookUp`, marked, with a stall of 4.4 s. Nothing was dropped in a move of 8 s, or of 8,000 last sends to uncached entities with packets delayed by up to 200 ms.

**Cost.** None.
