# N72. Last sends are dropped although their receiver is in reach

**Found by** a model review of the core, on five real nodes, with no fault.

**How it showed.** A user and its room were moved at once, and one message waited for the user. If the user's stop hook took 6.5 s, 2 of 6 goodbyes arrived. If the room's took 9 s, none of 5 did. Both ended with `MOVED`.

**Cause.** Last sends were dropped once others had waited 7 s for the process ([N11](N11-last-sends-keep-a-process-down.md)). That counted the time of its own stop hook, and took a receiver in a long stop hook for one that is out of reach.

**Fix.** Last sends now have at least 3.5 s from the death, and the waiting senders get a reprieve for that. At the limit, those whose receiver is between two runs, or whose receiver's node has granted a reprieve, are not dropped. The successor starts, and keeps their place as for [N44](N44-a-successor-overtakes-a-message-for-a-moving-receiver.md). `Shutdown` and `Vigil` both use `Worker.makeWay`, so it is the same after a passivation or a crash.

**Test.** `GoodbyeToAMovingRoomTest`. Four of the six cases of `#theGoodbyeArrivesHoweverLongEitherTakesToStop` failed without the fix.

**What failed on the way.** Nothing. The successor does not wait for the receiver's whole hook, since that hook may be calling it.

**What was left.** A run whose sends had been queued behind one another ever since its death still dropped them at the limit. That is fixed as [N92](N92-queued-last-sends-are-dropped-for-a-receiver-in-reach.md).

**Cost.** If a process was slow to end and a last send is for a name out of reach, its successor starts up to 3.5 s later than before.

**Review.** On three real nodes, users ended by a move, a passivation or a crash while their rooms were in a long stop hook, handler, callback or `onIdle`. The goodbyes arrived in order, but for [N81](N81-the-stop-timeout-drops-last-sends.md) and [N83](N83-a-long-onidle-is-announced-too-late.md), now fixed.
What follows a goodbye could be lost ([N82](N82-a-message-behind-last-sends-expires.md), now fixed). All that is sent to a room that has crashed and then spends 12 s in its stop hook can be lost, as before. With the rooms' node cut off, every message that waited for a user arrived, up to 3 s later than before.
The random run that first showed the bug lost 124 of 204,196 messages, against 630 of 187,721. Two were N81. The other 122 were for a receiver that was always busy, and was killed 35 s after its start, which fits the end of a stop timeout.
With N81 and N83 fixed it lost 93 of 215,779, each sent in the last 5 s of a receiver that was always busy and ended with `UNFINISHED`. No node logged a drop of last sends.
