# W1462. A join after the session's own leave needs another pong

**Found by** putting back a check of `b09d7e51`. It was in no release.

**How it showed.** A client that was slow to answer pings left a room, and its next join was refused.

**Cause.** Every join began with no base, so one that undid any leave was stale.

**Fix.** The session's own last leave is the base, if nothing else has touched that room since the client last showed that it is there.

**Test.** `ChallengeTest#aChangeOfARoomThatNobodyElseHasChangedNeedsNoSecondPong` failed without the fix. `JoinAfterALeaveTest` has the limit.
