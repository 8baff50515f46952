# N42. Offers by name overflow a holder that is moved with their sender

**Found by** a model review of processes and names, on real nodes with no fault.

**How it showed.** A kept producer offered rows to a slow kept consumer, and both were moved. After 20 to 27 s the consumer died of `MAILBOX_OVERFLOW`, and the rows in its mailbox were lost.

**Cause.** Each lobby takes one offer on trust. A holder that is leaving lets a finishing sender in about every 50 ms, and is not cached. So there was a new lobby each time, and 20 offers a second passed whatever the room.

**Fix.** A node remembers the holder to which a lobby has last handed an offer, for as long as that one is congested (`Routes.lastOffered`). Meanwhile no new lobby takes an offer on trust.
An offer that has been accepted is not made to wait instead, since a reply for which the holder waits may be behind it.

**Test.** `SlowConsumerTest#offersDoNotOverflowAConsumerThatIsMovedWithItsProducer`, local and remote, which failed without the fix. On real nodes nobody had died when the review's script ended after 26 s, and 238 offers had been accepted, against 235 in the control.

**What failed on the way.** Nothing.

**Cost.** An entry and a timer for a second after each offer to a name that is not cached, and one question about room. Not measured.
