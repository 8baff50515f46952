# W2881. A removed user's deletion is carried out after the removal's answer

**Found by** a model's test of what [W2490](W2490-a-removed-users-post-appears.md) had left.

**How it showed.** A deletion that had passed its session was held up. Its sender was removed, and the post vanished after that had been answered.

**Cause.** Only posts and edits carried their sender's `Standing`.

**Fix.** A member's deletion carries it too, and passes the `Doorway` in one line with that user's edits. A room of 0.1.0 skips the new fields.

**Test.** `LateStandingTest#aDeletionThatWasOnItsWayIsRefusedAfterItsSendersRemoval`.

**Cost.** As for an edit: one that is late, or wakes its room, costs a read of its user's record.
