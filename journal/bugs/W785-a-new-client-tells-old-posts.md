# W785. A new JavaScript client tells old posts as new

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** Its first connection ended between `signed_in` and a room's `live`. It then told all kept posts since the user's join.

**Cause.** The next sign-in had `positions` without that room, which then begins at the join.

**Fix.** The client tells no post of such a room before its `live`. If it has skipped any, it tells a lost `gap` first, since nothing shows which were made after it began. A first attempt had no such gap, and was undone.

**Test.** `client.test.js`.

**Cost.** What is posted to such a room between the two connections must be fetched from its history. A snapshot may have `pending`.
