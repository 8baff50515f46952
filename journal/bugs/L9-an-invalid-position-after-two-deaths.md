# L9. A client is told `INVALID_POSITION` after two deaths

**Found by** the benchmark's audit at full size, and traced by reading.

**How it showed.** At `b6d330cc`, one run of three of `two-deaths` failed its audit for a single `INVALID_POSITION` that no leave and join of that user explained. No delivery was lost, repeated or reordered.

**Cause.** A client gets that gap if its user's first join lies after its position. We found two ways for the first join to move forward with no leave. Both need joins that are repeated after `unconfirmed`, as they are in that workload.

- A user believes its own join as soon as a replica shows it, and clients begin to read. If that replica dies with the only copy, the repeated join is the first.
- After a repeated join the user removes those between the first and the last. If the replica that it read still had a join from before the last leave, the true first was among those.

**We do not know which of them it was, or whether it was a third.** That run's ledger was not kept. Two runs with 1,500 users and 150 joins and leaves a second on each node did not bring it back.

**Fix.** A join that follows an unconfirmed one stores that one's position, unless the user may have left in between (`UnconfirmedJoins`). The join that the user knows as its first is never removed.

On the way we saw that a cursor whose limit had moved it on counted as being there before its reader had been told of the gap. If the limit then fell, posts were skipped with no gap. It now keeps the reader's position until then.

**Test.** `LateJoinTest#aClientKeepsItsPositionIfAnUnconfirmedJoinIsLostAndMadeAgain` and `#orIfARepeatedJoinIsTidiedUpByAReplicaThatIsBehind`, and a story in `CursorTest`. All failed before.

At `1cc6ff05`, `two-deaths` passed three runs of three. So did `83554cf6`, so that does not show that the fix helped.

**What failed on the way.** Nothing.

**Cost.** A cursor takes 4 more bytes, and a user about 20, by count. If the user is restarted between a lost join and the next, a client still gets the gap, and rightly: that join had no effect.
