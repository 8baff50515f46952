# W5. `left` is told for a leave that is on too few disks, and the next connection gets old posts again

**Mended** by [notes](../notes-of-the-chats-users.md): a leave is saved with the user before it is written or told, and every later run lays it over what the homes show. The proof below assumed that only homes and stand-ins record a leave. `UnconfirmedLeaveTest` has no marked story any more, and `NotesTest` stages the variants. The rest of this page tells of the earlier cures, which are deleted but for `left`.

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

**Two homes that return.** At first two homes were always trusted, since after a pause of its own a node takes every home for one that has been away ([W19](W19-a-pause-hides-rooms.md)). Now a node remembers how long each absence lasted.
Among six nodes or more it distrusts two homes too, if both were away at once for 2 s or more while it had the third in reach ([W31](W31-a-cut-that-heals-but-for-a-link-withholds-rooms.md)), and the third was lost less than 8 s after that.
`UnconfirmedLeaveTest#noPostComesTwiceIfTwoSuchHomesReturn` was expected to fail, and now passes. The price is that such a node withholds those rooms for as long as the third home is away, also for the user, and not removed. If that outlasts the retention, posts are lost, with a gap.

**A node that has not seen them away.** The session's node must have seen the two homes away. It has not if they were cut off only from the nodes that took the leave, or if it was paused, cut off from the third home too, or not yet running.
`UnconfirmedLeaveTest#norOnANodeThatHasNotSeenThemAway` has the first story.
To such a node, the story is the same as the death of the third home and two other nodes. So it would have to withhold new rooms whenever one home is away.
The other cure is to tell `left` only once two homes have the leave. Then nobody could be told it while two of its homes are dead. The first was not built.

**The cure by two homes was built, and undone** (`be91c3d4`). A leave was believed only once two homes showed it, and a room without a position was withheld while its user reached fewer than two. That passed the marked tests of W5 and W31, and the chat's checker. But it failed in ordinary faults:
- A model review found that the leave of a withheld room was `done` while the user stayed in it. That is [W44](W44-the-leave-of-a-withheld-room-is-done-too-soon.md).
- `two-deaths`, which had passed three runs of three, failed two of two with about 660 leaves or joins that were `unconfirmed`. One run ended with two rooms that were not live for a client, which was not traced.
- In a plain cut, many users on the larger side reach only one home, so their new rooms were withheld. That is W31 again, in a far more common fault.
- All five runs of `partition` and `sockets/partition` failed with "a member was told that it had left". By reading, no `left` was sent, and the benchmark's client took a withheld room for one that it had left. No ledger was looked at to confirm that.

The unconfirmed leaves alone would have been a cost to keep. It was undone for the rest, which could not be traced and mended in time. It could be tried again with a benchmark client that knows withheld rooms.

**The client keeps what it has read.** Posts came again only because the client forgot its position at `left`. Now it keeps that, and brings it as `left` when it signs in. Its session adds the leaves that it tells (`LeftRooms`).
A room begins at the later of that position and the user's join, whatever the homes say. So nothing comes twice, and nothing need be withheld for that. This needs no wait, read or write, so it costs nothing in a cut or a death.
A room is still withheld in the states above if the client had read beyond the join that the homes show, since that membership has most likely ended.

`UnconfirmedLeaveTest#aClientThatKeepsItsLeftRoomsGetsNoPostTwiceOnThatNode` has the story on seven nodes, and `LeftRoomsTest` stages its variants.
It costs a field in `sign_in`, and up to 1,000 positions in a client and in its session. Like the joins, it compares offsets across epochs. If a room has moved to a node whose clock is far behind, there can be a needless gap, or in this story a repeat.
The demo's page brings `left`. The benchmark's clients do not.

**What is left.** Each part has a test in `UnconfirmedLeaveTest` that is expected to fail.
- A client that brings no `left` fares as before (`norOnANodeThatHasNotSeenThemAway`).
- On such a node the room is listed again until the heal, and its new posts come (`norIsItShownTheRoomAgainOnThatNode`). To withhold it whenever a home is away would hit true members in a plain death, since a join that races a leave, or an import, can begin before what the client has read.

**Why a client that forgets cannot be spared both this and [W31](W31-a-cut-that-heals-but-for-a-link-withholds-rooms.md).** Suppose that `left` can be told while a home lacks the leave, and that a cut then leaves the larger side with only such homes.
In one story the client read the room and left it. In another it never knew the room, which its user joined on another device. It brings the same in both, and the homes show the same. The reads of the first story may have been served beyond the cut.
So to serve the room from the join repeats posts in the first, and anything else withholds or loses posts in the second. The only way out is to tell `left` once all three homes have the leave, and then a plain death stops leaves.
One could still choose the other evil more often, by asking the homes whether they have been away. That would widen W31, and was not built.

**Review of `left`.** On five real nodes 24 devices of eight users joined, left and signed in again under posts, through a kill, a cut, a pause and a restart. Sixteen brought `left`. In two runs no device got a post twice or out of order, and all ended in their user's rooms. The earlier build passed too, so this shows only that nothing broke.
The demo's `link.js` signed in with 999 positions and 1,000 left rooms of long names, joined one of those again, and got no old post. The story with seven nodes was not repeated on real ones.
