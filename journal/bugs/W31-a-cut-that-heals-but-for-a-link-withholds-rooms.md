# W31. After a cut that heals but for one link, a node withholds new rooms

**Found by** a tester of the fix of [W5](W5-left-is-told-for-an-unconfirmed-leave.md), on real nodes. That fix caused it.

**How it showed.** One of six nodes was cut off for 8 s, and one of its links stayed down. For 9 of 30 phones on it, a room that the user joined elsewhere was out of reach until that link healed, 85 s later. Its posts were evicted meanwhile, with a gap.

**Cause.** The node took its own absence for one of any two homes, and so distrusted them while the third was out of reach.

**Fix.** Two homes are distrusted only if this node had the third in reach while both were away (`Losses.mayBothLag`). Its own absence says nothing about them.

**Test.** `WithheldRoomTest#thePhoneGetsThemAmongSixNodesAfterALongCutThatHealsButForOneLink` failed before. On real nodes all 30 phones now get the post, in one run with the link down and one with a dead node.

**What failed on the way.** Nothing.

**Cost.** W5 then remained for a node that was itself cut off while the two homes were away.

**A cut that reaches one link later.** A tester of that fix cut the last link 3 s after the others, and 4 of 30 phones were left out as before. The node has then seen just what it sees in a true story of W5.
So a session that withholds a room now asks its user to read the homes, at first after half a second and in the end every 10 s (`WithheldTest`). If all three answer, and agree with the user, the room is taken up (`FromUser.Vouched`).
`WithheldRoomTest#andIfThatLinkFailedSecondsAfterTheOthers` failed before. It costs two more kinds of message, and those reads for as long as a room is withheld. At two a second, 354 such sessions tripled the CPU of an idle cluster. The slower pace was not measured.

**If the user cannot reach the third home either,** the room was still withheld until that home was back. Now `left` is told only once two homes have the leave, so any two are trusted, and `Losses.mayBothLag` is gone.
`WithheldRoomTest#alsoIfHerUserRunsOnThePhonesNode` was expected to fail, and now passes. One home that is away withholds nothing any more. [W5](W5-left-is-told-for-an-unconfirmed-leave.md) says what two cost.
