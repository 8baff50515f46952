# T1580. A slow node that has seen no calm refuses its own posts for good

**Found by** a model's [run on thirty machines](../where-the-time-goes.md). Node 4 accepted 200 to 3,900 of its 13,333 posts a second from the first second to the last, with 1.7 cores idle.

**Cause.** The load began at its full rate, so the door closed before it had learned a calm rate, and it learns none while it is closed. All traffic then counted as a surge, whose probes must take 15 ms. They took 20 to 60, because of the posts that 29 peers sent to this node's rooms. No refusal could shorten that. The faster nodes reached 15 ms, and opened again.

**Fix.** The answer to each probe tells the peer's own calm rate, and that counts as usual too. No surge raises it, since it is learned only in calm.

| Option | Why it lost |
| --- | --- |
| Count the requests that the node answers for others | The first fix, and the only other that was built. In run 6 a starved node handed over its rooms, and so answered none. It then accepted 310 posts a second |
| Call a rate usual once it has lasted | A lasting overload would wait 125 ms instead of 15 |
| Give up the short target after a second at the narrowest window | Node 4's window swung between 16 and 134, so it often was not there |
| Try the long target now and then | In a real overload each trial raises the p99 |

**Test.** `AdmissionWindowTest#aSlowNodeThatHasSeenNoCalmAdmitsWhatItsPeersHaveInCalm`.

**Cost.** A node that usually has far less traffic than a peer holds a surge to 125 ms instead of 15, up to twice that peer's rate.
