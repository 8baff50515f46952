# W31. After a cut that heals but for one link, a node withholds new rooms

**Mended** by [notes](../notes-of-the-chats-users.md): no room is withheld any more. All stories of `WithheldRoomTest` now demand the post. The rest of this page tells of the code that was deleted.

**Found by** a model review of the fix of [W5](W5-left-is-told-for-an-unconfirmed-leave.md), on real nodes. That fix caused it.

**How it showed.** One of six nodes was cut off for 8 s, and one of its links stayed down. For 9 of 30 phones on it, a room that the user joined elsewhere was out of reach until that link healed, 85 s later. Its posts were evicted meanwhile, with a gap.

**Cause.** The node took its own absence for one of any two homes, and so distrusted them while the third was out of reach.

**Fix.** Two homes are distrusted only if this node had the third in reach while both were away (`Losses.mayBothLag`). Its own absence says nothing about them.

**Test.** `WithheldRoomTest#thePhoneGetsThemAmongSixNodesAfterALongCutThatHealsButForOneLink` failed before. On real nodes all 30 phones now get the post, in one run with the link down and one with a dead node.

**What failed on the way.** Nothing.

**Cost.** What is left of W5 includes a node that was itself cut off while the two homes were away.

**A cut that reaches one link later.** A model review of that fix cut the last link 3 s after the others, and 4 of 30 phones were left out as before. The node has then seen just what it sees in a true story of W5.
So a session that withholds a room now asks its user to read the homes, at first after half a second and in the end every 10 s (`WithheldTest`). If all three answer, and agree with the user, the room is taken up (`FromUser.Vouched`).
`WithheldRoomTest#andIfThatLinkFailedSecondsAfterTheOthers` failed before. It costs two more kinds of message, and those reads for as long as a room is withheld. At two a second, 354 such sessions tripled the CPU of an idle cluster. The slower pace was not measured.

**A client that keeps what it has read.** Rooms were withheld because any of them might be one that the client had left. A client that brings `left` at its sign-in says which those are, so its other rooms are never withheld ([W5](W5-left-is-told-for-an-unconfirmed-leave.md)).
`WithheldRoomTest#aPhoneThatKeepsItsLeftRoomsGetsThemEvenThen` has the story that follows, with such a client.

**What is left.** This concerns a client that brings no `left`, or a room that it has left and whose new join begins before what it had read, as an import does. If the user cannot reach the third home either, as when it runs on the same node or that home is dead, the room is withheld until that home is back or removed. Posts that outlast the retention are lost, with a gap.
`WithheldRoomTest#alsoIfHerUserRunsOnThePhonesNode` is expected to fail. To trust the two homes would bring W5 back, which gives posts twice without a word. To ask the third home by way of another node would cure it if only a link is down. That was not built.

A cure that trusted any two homes was built and undone. The page of [W5](W5-left-is-told-for-an-unconfirmed-leave.md) tells of that, and shows why a client that brings no `left` cannot be spared both bugs.

**Review of `left`.** A model review found nothing broken by it on real nodes; see [W5](W5-left-is-told-for-an-unconfirmed-leave.md). This bug's own story was not repeated there.
