# W32. A client that slowly reads what the kernels hold is closed as `silent`

**Found by** a model review of the fix of [W22](W22-a-steady-slow-reader-is-closed.md), on real nodes.

**How it showed.** Clients read a replay of 215 to 315 KB at 3 to 4 KB a second. Of 24, four or five got all posts and `live`, and then a close with 4005. At 8 KB a second none did. Nothing was lost.

**Cause.** Once the last byte is in the kernels' buffers, the node sees no more progress. Its ping lies behind up to 250 KB, and the client has 60 s to reach it.

**Fix.** A ping follows each 16 KiB that a client is sent. One that reads on comes to a ping every few seconds, and its WebSocket answers. One that has hung is closed after 60 s, as before.
A pong that answers a ping is free, or a quick reader of a long replay would be a flood.

**Test.** `SteadyReaderTest#norWhileItReadsWhatTheKernelsHold` fails without the fix. Its client used to answer no ping, and no node can tell such a one from one that has hung. It now answers those that it has read.
`#theAnswersOfAQuickReaderToItsPingsAreNoFlood` fails if pongs are charged for.

**What failed on the way.** Nothing. To wait longer after a burst was not built, since it would keep hung clients present for minutes.

**Cost.** One more write and one more read for each 16 KiB. Speed was not measured. A client that reads on after its socket has been closed answers a ping, and is then reset, so it may not get as far as the close's code ([W33](W33-a-pong-costs-a-slow-reader-its-close-code.md)).
