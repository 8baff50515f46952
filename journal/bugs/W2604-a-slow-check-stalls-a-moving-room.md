# W2604. One author's slow check stalls a room while it moves

**Found by** a model's test of the chat's hooks on real nodes.

**How it shows.** A node gets SIGTERM while one author's post waits for a check of 25 s. From about 13 s later, nobody can post in that room for 9 to 17 s, and no gap is told.

**Cause.** `PostChecks` waits in a callback, which counts as work that a moving entity must finish. After half the stop timeout its senders wait for the successor, which starts only when the checks have ended.

**Why it is open.** No fix has been tried. A room that moves could give up its open checks, as it does in a crash.

**Test.** `OpenBugsTest#aSlowCheckDelaysNobodyElseWhileItsRoomMoves` is marked. It runs the case `open/slow-check-stalls-a-moving-room` on real nodes.
