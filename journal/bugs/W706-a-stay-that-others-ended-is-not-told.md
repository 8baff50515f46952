# W706. A returning client is not told of a stay that others have ended

**Open.**

**Found by** a model's test of the membership fixes on real nodes.

**How it showed.** A user was added to a room and removed while a client was away. That client got neither a gap nor `left`.

**Cause.** `UnseenMemberships` skips the spans of removals.

**Fix.** None was tried.

**Test.** `UnseenMembershipsTest#aGapStandsForThePostsOfAStayThatOthersHaveEnded`, marked as a known bug.
