# W785. A new JavaScript client tells old posts as new

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** Its first connection ended between `signed_in` and a room's `live`. It then told all kept posts since the user's join.

**Cause.** The next sign-in had `positions` without that room, which then begins at the join.

**Fix.** The client remembers which rooms of its first sign-in have no position yet, also in its snapshot, and tells nothing of them before their `live`.

**Test.** `client.test.js`.

**Cost, and options that lost.** The server still sends those posts. Leaving out `positions` lost, since rooms that were live would miss posts.
