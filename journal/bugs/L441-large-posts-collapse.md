# L441. Large posts collapse while cores are idle

**Found by** `shapes/large-posts` at 400,000 and 600,000 messages a node a second. Posts failed and readers were told of gaps, with 1.5 of 4 cores unused. Nothing was lost unsignalled.

**Cause.** A lane was congested at 4 MiB, however fast it drained. A pause of 30 ms stopped the topics' frames, and pages could not catch up. The network's one loop was also nearly full.

**Fix.** A fast lane holds an eighth of a second, up to 16 MiB. Under heavy traffic, ciphers and system calls move to threads of their own. [The journal](../refusing-at-the-door.md#large-posts) has the gain of each.

**Test.** Only the workload shows the collapse. `TransportTest#socketsThatKeepChangingThreadsLoseNothingAndKeepTheirConnection` covers the move.
