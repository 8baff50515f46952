# W33. A pong costs a slow reader the code of its close

**Found by** a model review of the fix of [W32](W32-a-slow-reader-of-buffered-posts-is-closed-as-silent.md), on real nodes. That fix caused it.

**How it showed.** Twelve clients were 80 or 160 KB behind when their node was drained, and read 10 to 40 KB a second. Six saw their connection break before the last posts and the close with 1001. Before that fix none did.
They keep their positions, so the next connection brings those posts.

**Cause.** The socket is closed 2 s after the farewell, or when the node exits. The kernel would go on delivering. But the client comes to a ping, and its pong makes the closed socket reset the connection.

**Fix.** If the kernel has taken everything after those 2 s and pings are unanswered, the gateway closes only its own direction, and ends the session. It goes on reading until the client closes, for as long as a pong comes every 5 s, and for 30 s at most.
A gateway that stops waits for those sockets.

**Test.** `LateFarewellTest#itGetsTheFarewellThoughItAnswersItsPings` and `#aGatewayThatStopsWaitsForIt` failed without the fix.
On three real nodes, nine clients that were 150 KB behind at a SIGTERM, and read 10 to 40 KB a second, all got every post and the 1001. Their node exited after 16 s.

**What failed on the way.** The fix caused [W39](W39-half-closed-sockets-let-a-few-users-lock-a-node.md).

**Cost.** A node exits up to 30 s later if a client is that slow, and 4 s later if one has stopped reading. It has handed everything over by then. Such a socket counts against the node's open files and its user's 32 connections.
A client that is more than the kernels hold behind 2 s after its farewell is still reset, as it was before W32 and as the protocol says. So is one that reads under about 3 KB a second.
