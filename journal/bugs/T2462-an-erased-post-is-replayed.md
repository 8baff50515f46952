# T2462. An erased post is replayed to a client that connects after the erasure

**Found by** a model's check of clients' histories on real nodes.

**How it showed.** One link stalled for 2 s, and a room's posts were erased. Of 576 clients that connected after the 204, 189 got the erased text, and only then `erased`.

**Cause.** That of [T2300](T2300-live-is-told-at-a-late-relays-head.md): a new reader trusted its relay, which had yet to hear of the erasure. The text could come from the relay's tail, from a frame that was still on its way, or from a page whose fetch had left before the reader asked.

**Fix.** The same. A new reader takes nothing from the tail or the feed until they are known to be younger than its request, and shares no fetch that left before it.

**Test.** `ErasedBehindARelayTest` has the tail and the frame. No test has the page.
