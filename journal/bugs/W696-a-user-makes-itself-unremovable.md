# W696. A user makes itself impossible to remove

**Found by** a model's test of the clients on real nodes, at `3cbd999b`.

**How it showed.** While a home of its rooms was down, a user left 2,000 rooms that it was not in. Every removal then ended in 504, and it went on reading.

**Cause.** Its notes were full, and only another writer's changes could use the reserve.

**Fix.** The end of a membership that stands may use the reserve, which has a place for each.

**Test.** `NotesTest`.

**Cost.** None.
