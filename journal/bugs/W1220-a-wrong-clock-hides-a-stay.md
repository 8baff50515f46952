# W1220. One wrong clock hides a stay from a returning client

**Found by** a model's check of `b09d7e51` on real nodes.

**How it showed.** A phone signed in and went offline. On a laptop its user joined a room, got a post and left. The phone came back, and got no post, no gap and no `left`. All 18 phones were hit with one node's clock 30 s ahead, 30 s behind or 3 s ahead.

**Cause.** A stay counted as unseen only if it had ended after the client's `since`. That came from the gateway's clock, and the end from the clock of the user's node.

**Fix.** A client brings a [cursor](../a-cursor-for-returning-clients.md), which is made of versions of its user's record. `since` is ignored.

**Test.** `SinceTest` failed on `b09d7e51`.

**Cost.** A client that keeps no cursor is once told of the stays from before it began, as one without `since` always was.
