# W705. A slow search hides an earlier stay from a returning client

**Found by** a model's test of the membership fixes on real nodes.

**How it showed.** While a client was away, its user joined a room, left it and joined again. The client came back during a cut or a pause, and got neither the first stay's posts nor a gap.

**Cause.** A room waited one second for the search of past memberships. Then it began at the last join, and what the search found of it later was dropped.

**Fix.** Such a room begins only after the search, or after a lost gap. A gap after one second would mostly be false, so a second search begins then, as live work. The gap comes after 10 s, or once a search has failed while all disks of a write may be out of reach.

**Test.** `UnseenMembershipsTest#norDoesASlowSearch` and `#aSecondSearchSparesTheGap`.

**Cost.** In a fault, a room for which a returning client brings no position may turn live up to 9 s later, and a join of it may be `unconfirmed` meanwhile. The gap may stand for no post.
