# W820. A leave in a later epoch gives a gap in place of that epoch's posts

**Open.**

**Found by** a model's test of restores on three real nodes.

**How it showed.** While a client was away, the cluster was restored, three posts were made, and its user left the room. The client got `left` with neither the posts nor a gap. After a plain restart it got the posts.

**Cause.** A restore begins a new epoch. `Span.hasPostsAfter` is false if the leave's epoch is not the client's, and `Remainders` reads only in the client's.

**Fix.** Only of the silence: the client gets a lost `new_epoch` gap before `left`. It is still not given the posts, though they are on disk. That was not tried.

**Test.** `LeaveAfterARestoreTest` demands the post or the gap, and its marked test demands the post.
