# N831. An ended process's sends by name are dropped after a slow look-up

**Found by** a model's review of [the outbox](../the-outbox.md), and shown in the simulator.

**How it showed.** A process sent to a registered name and ended, while its node's look-ups stalled for 3.8 s. The holder was in reach, and never got the message. It did get that of a sender that lived on.

**Cause.** A process's `Down` must follow its messages, and come within 5 s. So its outbox has a flat 3.5 s (`ProcessTiming.AFTER_THE_END`). Only a receiver that watches the sender learns of the drop.

**Fix.** A process whose message is dropped after its end, because the look-up was slow or out of reach, ends with `SENDS_DROPPED` in place of `NORMAL`. It has still finished its work, so an entity or a transient child stays stopped. The first form restarted such a child, which by reading would have revived a chat's session whose client had gone.

**What lost.** Burying the sender at 3.5 s and letting its outbox go on for 10 s delivers more. But its watchers would get `NORMAL` for a message that can still be dropped, and a reply behind that message must leave before the `Down`, and so would overtake it.

**Test.** `UnfoundHolderTest#anEndIsNormalOnlyIfTheLastWordsHaveLeft` replaces the marked `lastWordsOutlastASlowLookUp`. Eight tests of such drops expected `NORMAL`, and now demand the new reason at the same times.
The fault run's `ParcelCheck` accepts it only from a courier whose parcel is lost, and still demands a fault for that loss.

**Cost.** A process that is linked to such a sender dies unless it traps exits.

**The rest.** A sender that nobody watched still lost its message unseen. No signal is due for such a one, so its outbox now goes on for its full time, if it also has no link, name or other attachment. It looks again every 300 ms, so a watch that comes meanwhile fires in time. `UnfoundHolderTest#theLastWordsOfASenderThatNobodyWatchesOutlastASlowLookUp` failed before. What is left is signalled, as P2 demands.
