# W33. A pong costs a slow reader the code of its close

**Found by** a tester of the fix of [W32](W32-a-slow-reader-of-buffered-posts-is-closed-as-silent.md), on real nodes. That fix caused it.

**How it showed.** Twelve clients were 80 or 160 KB behind when their node was drained, and read 10 to 40 KB a second. Six saw their connection break before the last posts and the close with 1001. Before that fix none did.
They keep their positions, so the next connection brings those posts.

**Cause.** The socket is closed 2 s after the farewell, or when the node exits. The kernel would go on delivering. But the client comes to a ping, and its pong makes the closed socket reset the connection.

**Fix.** None, and none was tried. To keep the socket open while pongs come would cure it, if the node's exit waited too.
The fix of W32 stays, since that bug closed a healthy client, and this one only garbles a close that comes anyway.

**Test.** `LateFarewellTest#itGetsTheFarewellThoughItAnswersItsPings` is expected to fail.
