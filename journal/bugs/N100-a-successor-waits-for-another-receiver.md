# N100. A successor's messages wait for a receiver that they are not for

**Found by** a model review of the fix of [N92](N92-queued-last-sends-are-dropped-for-a-receiver-in-reach.md), in the simulator and on real nodes. That fix caused it.

**How it showed.** A moving user said goodbye to a room and a hall, and then sent to the room's pid. The hall had its goodbye after 11 s, but the next run's message only after 24 s, when the room's stop hook ended.
In the simulator a message waited in the same way behind one that had expired, and so had no fate after 15 s.

**Cause.** A dead sender ended its successor's places only while none of its sends was queued. Since N92 the successor can start while some are.

**Fix.** A name's place ends at the step in which the last send by that name leaves or is dropped.

**Test.** `GoodbyeToAMovingRoomTest#whatTheNextRunSendsToAnotherNameDoesNotWaitForTheRoom`, which failed without the fix. On three real nodes, all 12 such messages then came after 11 s, behind their goodbyes.

**What failed on the way.** Nothing.

**Cost.** Each step of such a sender looks at the places that its successor keeps, as it did already when nothing was queued.

**Review.** In 150 simulated runs, a moving user sent at random by name and by pid to three receivers, of which one or two moved slowly. As many messages by name arrived as without the fix. The same six runs had a successor overtake its predecessor with and without it, which is fixed as [N113](N113-a-goodbye-loses-its-place-when-another-is-given-up.md).
