# W28. An interrupted session forgets that its fetches are delayed, and healthy rooms never catch up

**Found by** a model review of the chat, on real nodes.

**How it showed.** With one link cut, a client was catching up in rooms on both sides of it when its user's node was killed. After its next `signed_in`, no room in reach turned live until the heal. By then their posts had been evicted.

**Cause.** A session that was interrupted kept the pages that came, but dropped the news that a fetch was delayed, which comes only once. Those fetches then kept all eight of the reader's places.

**Fix.** That news is kept too.

**Test.** `GivenUpUserTest#roomsBeyondACutKeepNoOtherFromCatchingUpAfterTheRest` failed before. The review's story on real nodes now passes.

**What failed on the way.** Nothing.

**Cost.** None that we know of.
