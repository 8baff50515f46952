# W3090. The process that times a read never ends

**Found by** a model's comparison of heap histograms in a soak of 41 minutes, on five nodes that were short of cores.

**How it showed.** Instances of `ClerkMoves$Stopwatch` rose from 169 at minute 5 to 894 at minute 40 on one node, and likewise on another. A slow node can start two a second.

**Cause.** It relied on its idle timeout to stop. But that is called off by the first message, which is its question.

**Fix.** It stops when it has answered. The chat's other three processes of that shape already did.

**Test.** `ClerkMovesTest#theProcessThatTimesAReadEnds`.

**Cost.** None.
