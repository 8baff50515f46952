# W2612. Push misses a member whose connection has just broken

**Found by** a model's reading of the journal.

**How it shows.** A member whose connection broke unnoticed in the last minute gets no push. Nor does anybody in a room of over 10,000 members.

**Cause.** Presence is taken for delivery.

**Why it is open.** No fix has been tried. A member could count as online only once its client has acknowledged the post.

**Test.** `OpenBugsTest#aMemberWhoseLinkHasJustBrokenGetsAPush` is marked. It runs the case `open/broken-link-gets-no-push` on real nodes.
