# W876. Relisting the members overloads the cluster

**Found by** a model's test of upgrades and restores on real nodes. The fix of [W638](W638-after-a-restore-a-complete-list-of-members-is-wrong.md) caused it.

**How it showed.** After a restore or an upgrade with 600 users in 100 to 900 rooms each, joins failed for minutes. With 900, posts failed too, and a node ran out of memory.

**Cause.** `Backfill` bounded the users, at 512, and each began an agreed read and a write for all its rooms at once. Asking a user again after 10 s voided the reads under way.

**Fix.** Both passes have at most 256 memberships under way. One that is already on its room's list costs a plain read and no write.

**Test.** `MemberListsTest#thatPassTakesAUsersRoomsAFewAtATime`.

**Cost.** 64 users are started at once instead of 512, so with many users in few rooms the lists may be incomplete for longer. The progress is not stored, so a restart of the first node begins the pass anew.
