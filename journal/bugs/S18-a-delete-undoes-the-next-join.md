# S18. A `delete` undoes the join that follows it

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** A node deleted a group and joined it without waiting. All of 50 acknowledged joins were undone.

**Cause.** Writes of presence took no turn in `ProgramOrder`, so they overtook a removal that was still observing.

**Fix.** They take a turn as adds do: they share it with each other, and wait for a `delete` of their key.

**Test.** `PresenceMixUpsTest#aDeleteDoesNotUndoTheJoinThatFollowsIt`.

**What failed on the way.** Nothing.

**Cost.** A few small objects for each key with a write of presence in flight. Not measured.

**Review.** By reading. The original test is as strict as it was, and nothing was found.
