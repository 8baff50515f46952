# W1883. A member cannot post while it catches up

**Found by** a case that was modelled on reports about similar systems, on three real nodes. The session took "not live" for "out of reach".

**Fix.** `Reader.isInReach`: the feed has the owner, and the reader has a position, so it will come to the post. A new client without a position still waits for `live`, or it might begin after its own post.

**Limit.** The answer still queues behind what the kernels hold of the replay, and a session that waits for room takes up no request. A post with a key that has waited 7 seconds for that is refused as `overloaded`, and retried.

**Test.** `SlowLinkTest#aMemberPostsWhileItCatchesUp`.
