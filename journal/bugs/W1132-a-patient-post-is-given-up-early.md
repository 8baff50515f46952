# W1132. A patient post is given up early (open)

**Found by** a model's review of the promises.

**How it showed.** With a `patienceMs` of 300,000, a post whose answer was lost fails with `mayTakeEffect` after a minute. The client promises to try for all of its patience. The default of 20 s is not affected, unless the server is of an older release.

**Cause.** The fix of [W1061](W1061-a-patient-client-posts-twice.md), which is kept: a later try could publish the post twice.

**Fix.** None yet, and none was tried. The client could wait until the room is live again. If it has then read on without a gap, it knows whether its key was published, and can answer or send again. That needs a position from before the first try, which a post made before the room's first `live` lacks.

**Test.** `JavaScriptClientTest#anUnconfirmedPostIsNotGivenUpBeforeItsPatienceEnds`, marked.

**Cost.** None.
