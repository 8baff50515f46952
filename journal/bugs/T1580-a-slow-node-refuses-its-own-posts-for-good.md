# T1580. A slow node that has seen no calm refuses its own posts for good

**Found by** a model's [run on thirty machines](../where-the-time-goes.md). Node 4 accepted 200 to 3,900 of its 13,333 posts a second from the first second to the last, with 1.7 cores idle.

**Cause.** The load began at its full rate, so the door closed before it had learned a calm rate, and it learns none while it is closed. All traffic then counted as a surge, whose probes must take 15 ms. They took 20 to 60, because of the posts that 29 peers sent to this node's rooms. No refusal could shorten that. The faster nodes reached 15 ms, and opened again.

**Fix.** What a node serves for others also counts as usual. It shows what their doors let through, needs no calm, and measures the work that this door cannot refuse.

| Option, not built | Why it lost |
| --- | --- |
| Call a rate usual once it has lasted | A lasting overload would wait 125 ms instead of 15 |
| Give up the short target after a second at the narrowest window | Node 4's window swung between 16 and 134, so it often was not there |
| Try the long target now and then | In a real overload each trial raises the p99 |

**Test.** `AdmissionWindowTest#aSlowNodeThatHasSeenNoCalmAdmitsAsMuchAsItServesForItsPeers`.

**Cost.** Where nearly all posts cross nodes, an overload of less than twice the capacity has the target of 125 ms, as one that creeps up always had.
