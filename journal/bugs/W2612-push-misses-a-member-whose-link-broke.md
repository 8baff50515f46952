# W2612. Push misses a member whose connection has just broken

**Found by** a model's reading of the journal.

**How it showed.** A member whose connection broke unnoticed in the last minute got no push.

**Cause.** A session that lived was taken for a client that reads.

**Fix.** For each exported batch, the clients of its rooms' members get a ping. A member none of whose clients answers within 3 s is told of in a later call. The batch is not safe until then, so a room's next owner does it all again. The sessions on a node of 0.1.0 still count as long as they live.

**Test.** `BrokenLinkTest`, and the case `conversations/broken-link-gets-no-push` on real nodes.

**Cost.** With push on, a ping and a pong for each connection and batch, and a second question to each node. A client that is over 3 s behind gets a needless push. A join or leave waits for a pong that is due.

**The option that lost.** The export could wait for the pongs, which is less code. But among many clients some link is always broken, so every batch would take 3 s.

Rooms of over 10,000 members still get no push, which is a limit in the manual.
