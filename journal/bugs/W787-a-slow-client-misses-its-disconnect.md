# W787. A client on a slow link misses its 4007, and comes back

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** A client that caught up at 30 KB/s saw 1006 after a disconnect's 204, and signed in again.

**Cause.** The close frame waited behind the backlog, and the socket was reset after 2 s.

**Fix.** A disconnect drops the backlog's whole frames, and gives the rest 30 s to be taken. The session still ends after 2 s.

**Test.** `LateFarewellTest`.

**Cost, and options that lost.** The socket stays for longer. Other reasons can still be lost so, since a client connects again after those anyway.
