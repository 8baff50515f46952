# W769. A stay that ends during a resumed session's search is not told

**Found by** a model's reading of the fix of W704, which caused it.

**How it showed.** A client resumes, and the search for its missed stays is slow. Within that second its user joins a room and leaves it. The client gets neither that room's posts nor a gap.

**Cause.** The room is withheld from the reader, so `Following.findEnded` has no position, and owes nothing.

**Fix.** What ends while a room waits is owed from its join, like what the search finds. So a room of `signed_in` also gets its `left`, which it lacked for the same reason.

**Test.** `UnseenMembershipsTest#aStayThatEndsDuringTheSearchIsTold` and `#aRoomOfTheSignInGetsItsLeftEvenIfItHadNoPost`.

**Cost.** None.
