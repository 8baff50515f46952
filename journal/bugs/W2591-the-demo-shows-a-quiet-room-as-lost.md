# W2591. The demo shows a quiet room as lost

**Found by** a model that tried the product as a new user.

**How it shows.** Make a room, post, and kill its node. Its header says "waiting for the room" until somebody posts, although the room is live.

**Cause.** Rooms start on demand, and the page demands a running entity.

**Why it is open.** No fix has been tried. The page should go by the client's `live`.

**Test.** `OpenBugsTest#theDemoShowsAQuietRoomAsBackAfterAKill` is marked. It runs the case `open/demo-waits-for-quiet-room` on real nodes.
