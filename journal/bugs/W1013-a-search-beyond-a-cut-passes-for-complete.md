# W1013. A search that cannot reach a stay's disks passes for complete

**Found by** a model's attempt to break the fix of [W957](W957-a-stay-during-a-pause-is-not-told.md) on real nodes.

**How it showed.** While three of seven nodes were cut off, users joined a room, a post was made, and they left. Then the cut moved to three other nodes. Of 97 laptops on one of the first three, 11 got neither the post nor a gap.

**Cause.** `UnseenMemberships` believed any agreed read. If the span's three disks were beyond the cut, the homes in reach agreed that there was none.

**Fix.** The search goes on until all homes agree, or a read has met all `WritesInReach`. It is repeated after 5 to 7.5 s, but not while three nodes are away, and it is put off while the node is behind. A new room that waits for it gets a gap if three nodes are away, or after 20 s of doubt.

**Test.** `UnseenMembershipsTest#aSearchThatMayHaveMissedAStayIsRepeated` and the two after it, and the case `stay-beyond-a-cut` of `verify/cases/members`.

**Cost.** While a home is away, a search takes a second read, and a room that is new to the client waits for it for about 6 s. While three nodes are away, such a room begins with a gap, even if nothing was lost.

The wait for a single home was [W1100](W1100-a-new-room-waits-while-a-home-is-dead.md).

**Second fix.** At first a new room did not wait for former members, since the chat could not count them, and the removal of one dead node would have caused gaps. So an earlier stay in that room was missed if all three disks of its span had been removed. `State.formerHolders` now names them, and `Absences` counts them together with the members that are away.

`AbsentHomeTest#aNewRoomBeginsWithAGapIfAllDisksOfAStayMayHaveBeenRemoved` failed without it. A new room now also begins with a gap while three removed nodes are listed, which is until one returns or an operator gives them up. [W1101](W1101-new-rooms-get-gaps-after-a-zone-is-lost.md) spares it that where the node can rule a stay out.

A room for which the client has a position had the same mistake: [W1150](W1150-a-known-stay-hides-a-later-one.md).
