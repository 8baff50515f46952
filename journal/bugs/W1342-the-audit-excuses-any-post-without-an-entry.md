# W1342. The audit excuses any stored post that has no entry

**Found by** a model's review of the audit.

**Cause.** A stored post that no ledger has was said to be excused only in the 30 s before its author's node was killed. But it was excused whenever any ledger might be incomplete, which holds for every run with a kill on separate machines. In those runs the audit also did not count whether clients got more posts than were made, and did not say so.

**Fix.** Only the nodes of the post's own author count.

| The post | Now |
| --- | --- |
| Was due in the 30 s before its author's node was killed, or the 3 s after | `posts_unentered`, as before |
| Has an author whose node left no ledger, or failed by itself, and was not killed before the post | `posts_unchecked`, and the report's `checks_not_made` names their number |
| Any other | It fails the run |

Where the ledgers may be incomplete, a room with more posts than were made is now asked to be read back, and `checks_not_made` says that unread rooms were not counted.

**Test.** `UnenteredPostsCheckTest`, in the cases marked W1342.
