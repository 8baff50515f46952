# W19. While a node is away, a pause of another makes that one hide rooms

No room is withheld any more, since users have [notes](../notes-of-the-chats-users.md). `WithheldRoomTest` demands the post in both stories.

**Found by.** A model review of the fix of [W5](W5-left-is-told-for-an-unconfirmed-leave.md), on real nodes. That fix caused it.

**How it showed.** Of five nodes one was killed, or one link was cut. Later another node was paused for 4 s. From then on, 20 of 20 phones on that node heard nothing at all of a room that their users joined on other devices. It lasted until the first fault was over.

**Cause.** After its own pause a node has lost and regained every other, so it took all homes for ones that had been away. It then withheld each room that a client had no position in, and did not say so.

**Fix.** Two homes in reach are trusted after a short absence (`Losses.mayAllBeBehind`). A room that is withheld on the word of a lone home is told as a `gap` with `"lost":false`. Its `live` follows when a second home is in reach, or its `left` if the user had left it.

**Test.** `WithheldRoomTest`, with one home out of reach and with two. In both stories the phone was told nothing before the fix.

**What failed on the way.** Trusting two homes was not enough: with two out of reach, the room was still withheld in silence.

**Cost.** That widened what was left of W5, until long absences were told from short ones.
While a room is withheld, `signed_in` omits it, a post is `unavailable`, and a repeated `join` is `unconfirmed`. If that outlasts the retention, posts are lost, with a gap. It takes two homes out of reach, and a third that this node has not seen with them for 8 s since it last lost it.
