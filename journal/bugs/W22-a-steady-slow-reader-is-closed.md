# W22. A client that reads a replay steadily, but very slowly, is closed as too slow

**Found by** a model review of the chat, by reading. A model review of the fix of [W15](W15-a-slow-replay-holds-up-live-rooms.md) then showed it on real nodes, with and without that fix.

**How it showed.** Clients that read a replay at 2 to 3 KB a second were closed with 4004, though none of the conditions that the protocol lists for that held.

**Cause.** `Outbox.awaitCapacity` closed a client if one wait took 10 s, whether or not it had read meanwhile. Had it not, the client would have been closed as `silent`, since its ping waited behind the replay.

**Fix.** The wait goes by the last time that the kernel took more, and lasts 60 s. A client that has been pinged is not closed as `silent` while the kernel has made room for it in the last 60 s.

**Test.** Both stories of `SteadyReaderTest` failed before. `LimitsTest#aClientCannotSitOnAReplay` still shows that one that reads nothing is closed.
On real nodes, clients at 2 and 3 KB a second were still reading after 85 s, when the run ended.

**What failed on the way.** Progress alone is not enough. With plain sockets, a sender saw room only after the reader had taken 37 to 163 KB, depending on the reader's buffer.
Writing without waiting for the kernel's word still left steps of up to 140 KB, since the reader's own kernel keeps its window shut. Until it opens, nothing reaches the node that tells a slow reader from one that has stopped.
So some rate is always too slow. By those steps it is now 0.6 to 2.7 KB a second, and the protocol lists the condition.

**Cost.** A client that stops in a replay holds its session and its pages for 60 s instead of 10 s. One that dies while its socket is full is noticed as `silent` up to 60 s after it last made room.
