# N82. A message behind an earlier run's last sends expires while its receiver finishes a long handler

**Found by** a model review of the fix of [N72](N72-last-sends-are-dropped-for-a-receiver-in-reach.md), on three real nodes with no fault. It is older than that fix.

**How it showed.** A room was moved while it spent 12 s in a handler. A user passivated or crashed meanwhile, said goodbye to the room, and was started again on its node.
The goodbye arrived, but the new run's first message came back with `NO_CONNECTION` in 14 of 80 passivations. That breaks NAM-10.

**Cause.** By reading: a process that is finishing lets its waiting senders in every 4 to 7 s. The goodbye goes in at one such time. The message behind it only then enters the lobby,
with what is left of its own 10 s or with 3 s (`SendQueue.AFTER_A_PLACE`), and can expire before the next.

**Fix.** `Vigil` also grants a reprieve once senders have waited 2 s for a living process that is being moved or stopped and has not yet worked off its mailbox.
It has the same bound as the others, and the process is still killed 5 s after its stop timeout. The 2 s do not run while a recall is open, which a fault can delay.

**Test.** `GoodbyeToAMovingRoomTest#whatFollowsTheGoodbyeArrivesIfTheRoomIsInALongHandler`, which failed without the fix. A model review then got 248 of 248 cases in order on real nodes, twice, where 4 of 80 had failed.

**What failed on the way.** Nothing. The message was not given 10 s anew, since that would break the bound of 15 s if the older sends were dropped in a fault.

**What was left.** A message could still expire while a recall waited for a slow node. That is [N93](N93-a-message-expires-while-a-recall-waits.md), which is mended only for registered names.

**Cost.** While such a process is behind, each node with a waiting sender gets a small note twice a second. If the process is lost then, their messages can wait 5 s more.
