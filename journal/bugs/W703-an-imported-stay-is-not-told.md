# W703. A returning client is not told of an imported stay

**Found by** a model's test of the membership fixes on real nodes.

**How it showed.** A user was imported into a room and left it while a client was away. That client got neither the posts, nor a gap, nor `left`.

**Cause.** An attempt at [W813](W813-a-gap-comes-before-an-imported-members-left.md) held that a client which has had nothing of an imported room is owed nothing.

**Fix.** That attempt is undone.

**Test.** `UnseenMembershipsTest#thePostsOfAnImportedStayAreReplayed`.

**Cost.** W813 stays open.
