# O2093. A starved node's network loop falls behind until its streams end

**Found by** runs 10 and 12 on [thirty machines](../thirty-machines-with-volumes.md). It is a case of [O4](O4-deadlines-are-missed-on-saturated-cores.md).

**How it showed.** After the loss of a zone, one survivor's host took two or three of its cores. Half a minute later its peers ended their streams, since an answer would take over 4.5 s. Its names and sessions had to be recovered by nodes that were full already, and its streams ended again and again.

**Cause.** Some thirty threads wanted a core, and the loop got an equal share: 0.22 cores, where it needed about 0.35. Once its peers' lanes were congested, their topics paused, and each then cost a notice, a head and a page in place of a frame.

**Fix.** A late loop's thread gets a larger share, if the node may change that. If the network's loop stays 30 ms behind for want of a core, five of eight workers take no further task. [Above capacity](../above-capacity.md#the-loop-goes-first) has the runs.

**Test.** `GivingWayTest` and `FavourTest` have the two halves. The collapse itself takes real nodes and starved cores, and is not in the suite.

**Left.** A node that cannot even deliver the posts of the others falls behind with its workers instead, until it rests.
