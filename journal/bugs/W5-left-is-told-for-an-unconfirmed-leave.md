# W5. `left` is told for a leave that is on too few disks, and the next connection gets old posts again

**Found by** the search for bugs at `fd9fed19`, in the chat.

**How it showed.** A client left a room just as its node was cut off. The leave was `unconfirmed`, but the client was told `left` and forgot its position. On the majority's side it was still a member, and got all retained posts again.

**Cause.** The user believed its own leave as soon as its replica showed it.

**Fix.** A leave is believed when it is acknowledged, or when all homes agree on it (`Memberships`). If only the homes in reach agree, the user waits until the doubt is 5 s old. A user on the smaller side has lost its name by then,
so one that still runs is the one that serves the room's clients everywhere. Waiting for all homes in any case would let a removed member stay for as long as a home is dead.

**Test.** `UnconfirmedLeaveTest`. It also shows that a user is still put out while a home is out of reach.

**What failed on the way.** Nothing.

**Cost.** `left` comes with the acknowledgement, and not with the first copy. While a home is out of reach, a leave that the user has not had acknowledged itself takes effect 5 s later, and that user's sign-ins wait meanwhile. Not measured.

**Review.** The fix held with three and five nodes, but not with seven. Two homes and a stand-in on the smaller side acknowledged a leave in the first second of a cut, the client was told `left`, and on the other side it got a post again.
Now, among six nodes or more, the user believes its own leave only when each home shows it, but for homes that have been out of reach while no node was lost for 5 s (`Chat.outlastsACut`). Otherwise it is doubted like somebody else's.
`UnconfirmedLeaveTest` has that story, which failed before, and a control. To doubt every leave cured it too, but would have made all leaves `unconfirmed` for as long as a home is away.
Among six nodes or more a leave now costs a read of each home (not measured). For about 8 s after a home fails, or 5 s after any other loss while one is away, it can be `unconfirmed`, and take effect 5 s later.

**A home that returns beyond a new cut.** A home that had long been away could still bring the room back, if it returned on the other side of a new cut before it had been handed the leave. No care at the leave can prevent that, so the reading side takes care.
If only one of a user's homes is in reach, it has been away, and another was lost less than 8 s after its return, a session withholds the rooms that its client has no position in (`Losses.mayAllBeBehind`). It takes them up once that is over, and the user has compared them with the homes.
`UnconfirmedLeaveTest#noPostComesTwiceIfAHomeThatWasLongAwayReturnsBeyondANewCut` was expected to fail, and now passes. Another story shows that a true member's room comes after the heal.

In that state a room that the user has joined on another device is withheld too, until the heal or the repair. The client is told that it is out of reach ([W19](W19-a-pause-hides-rooms.md)). A client that brings no positions at all is given the room from now, and so gets no post twice.
A node that has just started cannot know who has been away, so it does not trust a lone home that it has not seen together with the others for 8 s (`LossesTest`).

**Two homes that return.** Among six nodes or more, a leave could be on one home and two stand-ins, and a new cut could part those from the other two homes. For a while a node distrusted two homes that it had seen away together.
That failed on a node that had not seen them away, and withheld rooms needlessly on others ([W31](W31-a-cut-that-heals-but-for-a-link-withholds-rooms.md)). It was replaced by majorities that intersect, which rest on no node's memory:
- A leave is believed only once two homes show it (`Chat.twoHomesLack`). Until then the user stays in the room, and after 5 s it admits sessions again.
- A later run of the user, which starts without that room, does not take a session back that still reads it. The client is closed with 1013, keeps its position, and is told `left` once all homes agree.
- A room that a client has no position in is withheld while its user reaches fewer than two homes (`Chat.lacksHomes`).

`UnconfirmedLeaveTest#norOnANodeThatHasNotSeenThemAway` was expected to fail, and now passes. `LoneHomeTest` has a story for each rule, and all three failed before.

At first the leave of a room that its session withheld was `done` in that state, while the user stayed in the room: the session only looked whether it read that room. On seven real nodes with two killed, that hit all 9 of 60 users who had both as homes.
Now a leave also waits until the room is no longer withheld (`Change.hasLeft`). `LoneHomeTest#aLeaveOfAWithheldRoomIsNotDoneWhileTheUserStaysInIt` failed before.

The price is paid among six nodes or more, while two of a user's homes are out of its reach and not removed. Its leaves are then `unconfirmed`, and take effect when a second home is back. So does a removal by the service.
A room that it has joined on another device is withheld, and if that outlasts the retention its posts are lost, with a gap. One of the two is unavoidable: a lone home cannot show whether the other two have taken a leave, unless every leave waits for all three.
