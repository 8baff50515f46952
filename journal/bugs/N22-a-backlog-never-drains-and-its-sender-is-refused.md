# N22. In a large cluster a backlog never drains, and its sender is refused

**Found by** a model review of the first fixes of names.

**How it showed.** The fix of [N4](N4-a-backlog-overflows-the-successor.md) brought it in. Among 24 nodes, one sent 10,000 messages a second to a process with a mailbox for 1,000 that kept up easily. Some seconds after a move, `send` threw "Too many messages are waiting".

**Cause.** There were two. The holder's node divides the room that it reports by the number of its peers, and the lobby divided it again. By that arithmetic, 120 nodes and the default mailbox left four messages for each round trip. And a fast sender was held back only in a lobby's first 5 s, though a lobby now stays open until its backlog has gone.

**Fix.** The room is divided once. While the holder is being served, a sender is held back whenever 10,000 messages wait, until fewer do.

**Test.** `WaitingForRoomTest#aBacklogIsWorkedOffWhileItsSenderGoesOn` and `#aSenderThatOutrunsThemIsHeldBackAndNotRefused`, one for each cause.

**What failed on the way.** Nothing.

**Cost.** A sender that is faster than its share of the room for each round trip is slowed to that, until it pauses and the lobby closes. Not measured.
