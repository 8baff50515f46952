# W22. A client that reads a replay steadily, but very slowly, is closed as too slow

**Not fixed.**

**Found by** a tester of the chat, by reading. A tester of the fix of [W15](W15-a-slow-replay-holds-up-live-rooms.md) then showed it on real nodes, with and without that fix.

**How it showed.** Clients that read a replay at 2 to 3 KB a second were closed with 4004, though none of the conditions that the protocol lists for that held. They may come back with their positions.

**Cause.** By reading, `Outbox.awaitCapacity` closes a client if one wait takes 10 s, also if it has read something meanwhile.

**Fix.** None was tried. The wait could go by the backlog's last progress, as `closeIfStalled` does. The kernel reports room only in large steps, so that may not be enough.

**Test.** None yet.

**Cost.** None, since nothing has changed.
