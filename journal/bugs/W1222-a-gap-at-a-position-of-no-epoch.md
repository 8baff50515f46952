# W1222. A gap at a position of no epoch makes a durable room seem to change its epoch

**Found by** the benchmark's audit, when one of four nodes came back empty, and traced by a model.

**How it showed.** The audit counted 789 lost posts and 1,577 gaps, and reported that a durable room's epoch had changed without a gap. No post was gone.

**Cause.** A returning client's room without a position waited for the search for unseen stays. When that was stuck, the session gave up after 10 to 20 s and told a gap at the stay's start. An imported stay starts in no epoch, so the first post then seemed to change it. Forcing that in a small run gave the same violation, in the same ratio.

**Fix.** There is no search, and a session waits for its one read. An imported stay that is open gets no gap, since it has all that is retained. Where one that has ended needs a gap and its end is not known, the session first asks the room for its epoch.

**Test.** `StuckAgreementTest#anImportedRoomWithoutAPositionBeginsWithoutAGap` failed on `b09d7e51`. `MissedStaysTest#theGapOfAnImportedStayIsInTheRoomsEpoch` has the ended stay, and `ArrearsTest` checks every gap.

**Cost.** That stay's `left` waits until its room can be reached.
