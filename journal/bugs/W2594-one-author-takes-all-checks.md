# W2594. One author's slow checks have the others refused

**Found by** a model's test of the chat beside a backend, on real nodes.

**How it shows.** One author sends 1,140 posts within the limits of six connections, and the webhook takes 9 s for each. Other authors' posts are refused as `unavailable`.

**Cause.** `Webhooks` allows a node 1,024 open checks in all, and `PostChecks` allows one author 2,000 in each room.

**Why it is open.** No fix has been tried. One is to give an author a small share of the node's checks, over all rooms.

**Test.** `OpenBugsTest#oneAuthorsSlowChecksRefuseNobodyElse` is marked. It runs the case `open/one-author-takes-all-checks` on real nodes.

**Elsewhere.** By reading, one user's hundreds of connections can use up a node's watches in the same way, and nothing limits the rooms that a user makes.
