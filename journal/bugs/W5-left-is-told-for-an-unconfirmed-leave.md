# W5. `left` is told for a leave that is on too few disks, and the next connection gets old posts again

**How it showed.** A client left a room just as its node was cut off. The leave was `unconfirmed`, but the client was told `left` and forgot its position. On the majority's side it was still a member, and got all retained posts again.

**Cause.** The user believed its own leave as soon as its replica showed it.

**Fix.** A leave is believed when it is acknowledged, or when all homes agree on it (`Memberships`). If only the homes in reach agree, the user waits until the doubt is 5 s old. A user on the smaller side has lost its name by then,
so one that still runs is the one that serves the room's clients everywhere. Waiting for all homes in any case would let a removed member stay for as long as a home is dead.

**Test.** `UnconfirmedLeaveTest`. It also shows that a user is still put out while a home is out of reach.

**What failed on the way.** Nothing.

**Cost.** `left` comes with the acknowledgement, and not with the first copy. While a home is out of reach, a leave that the user has not had acknowledged itself takes effect 5 s later, and that user's sign-ins wait meanwhile. Not measured.

**What remains,** by reading: in a cluster of six or more, a leave can be acknowledged on three nodes of the smaller side in the first seconds of a cut. That `left` is true. But a client that then signs in on the other side
is a member there until the heal, and gets the retained posts again.
