# W813. A `new_epoch` gap comes just before an imported member's `left`

**Found by** the run that checked [T811](T811-an-imported-member-is-told-of-a-new-epoch.md): 4 gaps, all alike.

**How it showed.** An imported member's leave was unconfirmed, and its node died. Its client signed in elsewhere with no position in that room. It got a `NEW_EPOCH` gap to where it had stood at the leave, and `left` at once. The room had one epoch, and no post was missed.

**Cause,** by reading only. The session sees the membership end while its cursor is still at the import's join, which is in no epoch. `Remainders` took that for a position in another epoch.

**Fix.** The retained posts are replayed, as for an imported member who has stayed. The gap is left only where none is retained. Just leaving it out lost posts in silence ([W703](W703-an-imported-stay-is-not-told.md)).

**Test.** `UnseenMembershipsTest#thePostsOfAnImportedStayAreReplayed` and `#alsoIfTheyTakeManyPages`.

**Cost.** If they fill more than a page, finding the first takes up to 50 reads of the history.
