# W41. A slow reader loses the code of a close for a broken frame or a flood

**How it showed.** A model review found what the fix of [W33](W33-a-pong-costs-a-slow-reader-its-close-code.md) had left. A client that was 120 KB behind, and sent a message of 17 KB or a reserved opcode, was reset after 8 of 30 posts, without its 1009 or 1002.

**Cause.** After such a frame, or a flood, the gateway reads no more from the client. It could not see pongs then, so it closed the socket after 2 s, and the next pong reset the connection.

**Fix.** Such a socket is half closed like any other. The gateway then reads it again without decoding, takes any bytes for a pong, and closes it after 64 KiB.

**Test.** `LateFarewellTest#soDoesOneWhoseFramesCannotBeDecodedAnyMore` failed without the fix. On three real nodes the review's clients now get their codes.

**What failed on the way.** Nothing.

**Cost.** These sockets too stay for up to 30 s, within the limits of [W39](W39-half-closed-sockets-let-a-few-users-lock-a-node.md). A client that goes on to send over 64 KiB is still reset, and so is one that has sent its pongs before it has read the pings.
