# W693. A client that was away gets `left` with neither its posts nor a gap

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** With `--keep-posts 0`, after the span had been pruned, or after 120 leaves that were each tried twice.

**Cause.** A missing span was taken to mean that nothing was owed. Each try of a leave stored one.

**Fix.** `left` comes without a gap only if a span shows that the client has everything. A membership has one span, also with posts in memory, and it is kept for at least an hour. Removals have 200 places of their own.

**Test.** `StalledMemberTest` and `RemaindersTest`.

**Cost.** A client may get a lost gap though it has missed nothing. A span and a user's note have new fields, which read as false and null in older folders.
