# W2604. One author's slow check stalls a room while it moves

**Found by** a model's test of the chat's hooks on real nodes.

**How it shows.** A node gets SIGTERM while one author's post waits for a check of 25 s. From about 13 s later, nobody can post in that room for 9 to 17 s, and no gap is told.

**Cause.** `PostChecks` waits in a callback, which counts as work that a moving entity must finish. After half the stop timeout its senders wait for the successor, which starts only when the checks have ended.

**Fix.** A check counts as the room's work only for 3 s, by when its author has been told `unconfirmed`. After that the room waits for a message, which holds up no move. A room that has moved refuses what still waited as `unavailable`.

| Option | Why it lost |
| --- | --- |
| Give up every open check | Each move of a busy, moderated room would refuse posts that were milliseconds from passing |
| Pass the waiting posts to the next run | Their node is about to exit, and their authors' retries do the same |

**Test.** `ChecksAcrossNodesTest#aRoomMovesWithoutWaitingForASlowCheckAndItsRetryAppearsOnce`, and the case `conversations/slow-check-stalls-a-moving-room`.

**Cost.** A post that was answered as `unconfirmed` appears after a move only if it is sent again, and is then checked again.
