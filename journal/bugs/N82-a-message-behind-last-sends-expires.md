# N82. A message behind an earlier run's last sends expires while its receiver finishes a long handler

**Found by** a tester of the fix of [N72](N72-last-sends-are-dropped-for-a-receiver-in-reach.md), on three real nodes with no fault. It is older than that fix.

**How it showed.** A room was moved while it spent 12 s in a handler. A user passivated or crashed meanwhile, said goodbye to the room, and was started again on its node.
The goodbye arrived, but the new run's first message came back with `NO_CONNECTION` in 14 of 80 passivations. That breaks NAM-10.

**Cause.** By reading: a process that is finishing lets its waiting senders in every 4 to 7 s. The goodbye goes in at one such time. The message behind it only then enters the lobby,
with what is left of its own 10 s or with 3 s (`SendQueue.AFTER_A_PLACE`), and can expire before the next.

**Fix.** None was built, for lack of time. To give it 10 s anew would break the bound of 15 s if the older sends were dropped in a fault, so a place would have to tell whether its sends arrived.

**Test.** `GoodbyeToAMovingRoomTest#whatFollowsTheGoodbyeArrivesIfTheRoomIsInALongHandler` is expected to fail.

**Cost.** The message is lost, and its sender is told.
