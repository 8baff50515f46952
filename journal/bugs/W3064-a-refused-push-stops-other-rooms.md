# W3064. One refused push stops the push and the export of other rooms

**Found by** a model's test of the fix of [W2612](W2612-push-misses-a-member-whose-link-broke.md) on real nodes. It was never released.

**How it showed.** A backend refused every push that named one user, whose link had broken. Silent members of 12 other rooms got no push, and after 1,200 posts the node's whole export stopped. `status` was well at first, and then blamed every room.

**Cause.** The late pushes ended at the first call that failed, and the next look began with the same one. What waited behind it grew until all exports were refused.

**Fix.** A call that fails is split by room, and the rooms take turns. A room whose own call has failed takes no further export until one passes. So its backlog stays on the disks, and `status` names it. The rooms whose lists were in doubt are split in the same way.

**Second fix.** A late push that *hung* kept every export of its node waiting, since the library watches only the export's own calls. It is now interrupted after 22 s, or twice that the next time. Exports and late pushes take turns, and what has failed slowly is tried again only after twice that time (`LateCalls`). Each room whose push hangs still holds up the others once, for that long.

**Test.** `BrokenLinkTest#aPushThatIsRefusedHoldsUpNoOtherRooms`, and the cases `conversations/refused-push-blocks-others` and `refused-push-stops-the-archive`, and `slow-push-stops-the-archive`.

**Cost.** A backend that is down gets up to 17 more calls every 2 s from each node.
