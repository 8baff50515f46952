# W813. A `new_epoch` gap comes just before an imported member's `left`

**Found by** the run that checked [T811](T811-an-imported-member-is-told-of-a-new-epoch.md): 4 gaps, all alike.

**How it showed.** An imported member's leave was unconfirmed, and its node died. Its client signed in elsewhere with no position in that room. It got a `NEW_EPOCH` gap to where it had stood at the leave, and `left` at once. The room had one epoch, and no post was missed.

**Cause,** by reading only. The session sees the membership end while its cursor is still at the import's join, which is in no epoch. `Remainders.giveUp` takes that for a position in another epoch.

**Fix,** in `573f6fe2`, also by reading only. A client whose position is still the import's join has had nothing of the room, so `Following` owes it no remainder. `UnseenMemberships` leaves out a span that would begin there.

**Test.** None, and no run has confirmed the fix.

**Review.** On real nodes, that commit's change to `UnseenMemberships` lost posts. If an imported user left the room while a client was away, that client got neither the posts, nor a gap, nor `left`.
