# T2095. A busy node's door closes at a short wait

**Found by** the gate's `dense-death`, which failed its audit on 104 posts that were refused 10 s after the kill.

**Cause.** The door closed at 14,000 open requests, and to retries at 8,000, whatever the node's rate. At the survivors' 38,000 posts a second those are waits of 0.37 and 0.21 s, well before any owner would refuse. The requests to the dead node took most of those places too.

**Fix.** A node has places for a second of what it is offered in calm: from 16,384 to 65,536. A flood does not raise that.

**Test.** `DoorTest#aBusyNodesUsualRequestsMayWaitForHalfASecond`, which failed without the fix.
