# W705. A slow search hides an earlier stay from a returning client

**Open.**

**Found by** a model's test of the membership fixes on real nodes.

**How it showed.** While a client was away, its user joined a room, left it and joined again. The client came back during a cut or a pause, and got neither the first stay's posts nor a gap.

**Cause.** A room waits one second for the search of past memberships. Then it begins at the last join, and what the search finds of it later is dropped.

**Fix.** None was tried. A later gap would come after its hole. A gap at the timeout would mostly be false, and a longer wait would keep the room from being live.

**Test.** `UnseenMembershipsTest#norDoesASlowSearch`, marked as a known bug.
