# W34. The retry of a published post is refused as `forbidden`

**Found by** a model review, by reading, and then proven by a test.

**How it showed.** A post with a key was published, and its author was then muted by `mayPost`. The retry got `refused`, so a client that had missed the first answer took a post for unsent that everybody had read.
A hook that limits the rate of posts would do the same to a quick retry.

**Cause.** Only `Publisher.publish` looked up the ticket's key. Every entity that judges a request first had this mistake, also the one in the documents.

**Fix.** `Publisher.reject` looks it up too, and answers `Accepted` as a repeat if the key is that of a retained message.

**Test.** `PublishingTest#aRetryOfWhatHasBeenPublishedIsAcceptedThoughTheEntityWouldNowRejectIt` and `ChatTest#theRetryOfAPublishedPostIsAcceptedThoughItsAuthorMayPostNoMore` failed without the fix.

**What failed on the way.** Nothing.

**Cost.** One look-up for each rejected request that has a key. The hook still sees the retry. A retry that its session refuses, as after a leave, never reaches the room, so that refusal speaks only of the retry.
