# W1061. The JavaScript client posts twice if it outwaits the room's keys

**Found by** a model's test of the client on real nodes.

**How it showed.** With a `patienceMs` of 300,000, the link failed between a post and its answer, and returned after 100 seconds. The room's history had the post twice. With a fake clock, the default patience also sent a late try after a device's sleep.

**Cause.** The client sent an unconfirmed post again however long ago its first try was.

**Fix.** `signed_in` says in `keys_ms` how long rooms remember keys; without that the client assumes 15 seconds. That time counts from the first try that may have taken effect. It is checked as the frame leaves, since a frame can also wait for the rate limit. After it the post is given up with `mayTakeEffect`.

**Test.** "an unconfirmed post is sent again only in its key's time" and "nor is it after the device has slept" in `client.test.js`. On real nodes it is the case `clients/patient-post-appears-twice`.

**Cost.** `signed_in` has one more field. An unconfirmed post is given up after a minute, or after 20 seconds if posts are only in memory, whatever the patience.
