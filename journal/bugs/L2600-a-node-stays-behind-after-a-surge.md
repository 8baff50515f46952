# L2600. A node never catches up after a surge

**Found by** a model's test of the chat's limits on real nodes.

**How it shows.** A node carries 80,000 deliveries a second on 1.3 of its 2 cores. After a surge of 15 s the load is as before, but it delivers only 45,000 to 65,000, and its clients' lag still grows 45 s later.

**Cause.** A replayed post costs about three times a live one, since its frame is encoded anew for each reader. Neither a room's pace nor the door waits for readers that lag.

**Why it is open.** No fix has been tried. One is to find encoded frames by room and position, and to send a share of the clients away while the lag grows.

**Test.** `OpenBugsTest#aNodeCatchesUpAfterASurge` is marked. It runs the case `open/stays-behind` on real nodes.
