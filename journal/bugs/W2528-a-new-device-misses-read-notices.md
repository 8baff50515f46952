# W2528. A new device is not told of its user's marks

**Found by** a model's test of the chat's limits on real nodes.

**How it showed.** A mark was made right after a device's `watch_reads` was `done`, and 35 of 40 devices were never told. In a crowd of sign-ins that window was 20 s.

**Cause.** A mark goes to the sessions that the user's presence names. A session becomes present in a later batch, but `watch_reads` was `done` at once.

**Fix.** `watch_reads` writes the session's entry, and is `done` once that is acknowledged. After 3 s it is refused as `unavailable`, which both clients retry.

**Cost.** One write of presence more for each connection that watches marks, which does not give way to a crowd.

**Test.** `ConversationsTest#aSessionIsPresentOnceItsWatchOfMarksIsDone`.
