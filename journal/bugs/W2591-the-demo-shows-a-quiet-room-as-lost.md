# W2591. The demo shows a quiet room as lost

**Found by** a model that tried the product as a new user.

**How it shows.** Make a room, post, and kill its node. Its header says "waiting for the room" until somebody posts, although the room is live.

**Cause.** Rooms start on demand, and the page demands a running entity.

**Fix.** The header goes by the client's `live`, and says that a room without a node sleeps.

**Test.** `DemoTest#aQuietRoomIsShownAsBackAfterItsNodeIsKilled`, which fails with the earlier page, and the case `versions/demo-waits-for-quiet-room`.

**Cost.** None.
