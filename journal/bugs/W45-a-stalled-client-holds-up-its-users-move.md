# W45. A client that has stopped reading holds up its user's move, and so its other clients

**Found by** a model review of the chat, on five real nodes.

**How it showed.** A phone stopped reading in a room with 50 posts a second, and its user was moved. For 30 s the same user's laptop had its joins refused as `unavailable`, and got posts up to 2 s late. A SIGTERM took 30 s in place of 2. Nothing was lost.

**Cause.** A user paces a session with marks, and each was a call with a callback. A move waits for all callbacks, and the stalled session always had a mark to answer.

**Fix.** The answer to a mark is an ordinary message (`Audience.mark`). Only the mark that fills a line is still a callback, so that a move goes on waiting for a session for which messages are held back. Those may be too old to be replayed ([L14](L14-a-slow-client-that-recovers-misses-posts-and-crowds-its-room.md)).

**Test.** `MovingTest#aClientThatHasStoppedReadingDoesNotHoldUpTheMoveOfItsUser`, which failed without the fix. The stand-ins for a user in `AudienceTest` and `CongestedForwardingTest` now pass the new message on.

**What failed on the way.** Nothing.

**Cost.** A client that is over 1,500 messages behind still holds up the move, until its user has found that the client is to blame, which takes about 10 s, and the mark that it has renewed by then has timed out too.
A successor does not know how far a session is behind, as after a crash. Speed was not measured.

**Review.** A model review reran the case once on five real nodes, with a move towards the user's sessions. All 104 joins and leaves were done within 0.5 s, and the latest post took 0.18 s. The case with SIGTERM was not rerun. The two changed stand-ins only pass the new message on, and no assertion has changed.
