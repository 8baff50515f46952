# W704. A join hides an earlier stay from a returning client

**Found by** a model's test of the membership fixes on real nodes.

**How it showed.** A user joined a room again just as a client came back. That client got neither the posts of the stay that it had missed, nor a gap.

**Cause.** Only the rooms of the first list waited for the search of past memberships.

**Fix.** Every room that is new to the client waits for it.

**Test.** `UnseenMembershipsTest#aJoinDuringTheSearchHidesNoEarlierStay`.

**Cost.** A join just after a sign-in may take up to a second longer. A slower search is [W705](W705-a-slow-search-hides-an-earlier-stay.md).
