# W1132. A patient post is given up early

**Found by** a model's review of the promises.

**How it showed.** With a `patienceMs` of 300,000, a post whose answer was lost fails with `mayTakeEffect` after a minute. The client promises to try for all of its patience. The default of 20 s is not affected, unless the server is of an older release.

**Cause.** The fix of [W1061](W1061-a-patient-client-posts-twice.md), since a later try could publish the post twice.

**Fix.** Each try brings [a position](../late-retries.md) up to which the client has read without meeting the post. So the client tries for all its patience, answers by itself once it reads the post, and gives up with `too_late` only if the post may lie in a lost gap. A post that is made before its room is live brings a position that no room has, and so cannot take effect.

**Test.** `client.test.js`: "an unconfirmed post is tried for all its patience" replaces the marked test. It and its neighbours replace those of W1061 and W1064, which demanded that no late try leaves. They demand that none leaves without a sound position.

**Cost.** 44 bytes more in each post's frame.
