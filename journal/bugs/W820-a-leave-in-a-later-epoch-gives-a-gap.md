# W820. A leave in a later epoch gives a gap in place of that epoch's posts

**Found by** a model's test of restores on three real nodes.

**How it showed.** While a client was away, the cluster was restored, three posts were made, and its user left the room. The client got `left` with neither the posts nor a gap. After a plain restart it got the posts.

**Cause.** A restore begins a new epoch. `Span.hasPostsAfter` was false if the leave's epoch was not the client's, and `Remainders` read only in the client's.

**Fix.** The history is read back from the leave's epoch. The client gets all that is kept, with a lost `new_epoch` gap where the epoch changes.

**Test.** `LeaveAfterARestoreTest`.

**Cost.** As for [W813](W813-a-gap-comes-before-an-imported-members-left.md).
