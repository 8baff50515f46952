# W1064. The JavaScript client does not retry a post that waited for the frame limit

**Found by** a model's attempt to break the fix of [W1061](W1061-a-patient-client-posts-twice.md) on real nodes. That fix caused it.

**How it showed.** With posts only in memory and a `patienceMs` of 300,000, a post waited 23 seconds in the client behind long posts to other rooms. The link dropped as it left, and was back at once. The post was given up within 10 ms of its only try, with `mayTakeEffect`.

**Cause.** The key's time was counted from when the frame was queued.

**Fix.** It counts from when the frame leaves.

**Test.** "a key's time begins as the post leaves" in `client.test.js` failed without the fix. On real nodes it is the case `clients/queued-post-is-not-retried`.

**Cost.** None.
