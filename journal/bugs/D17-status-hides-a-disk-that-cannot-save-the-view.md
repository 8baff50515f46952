# D17. `status` says nothing of a disk on which the view cannot be saved

**Found by** a tester of the operator's tools, on real nodes.

**How it showed.** Three of five disks were full. Their nodes logged that they could not save the view, so a restarted node was never admitted. `status` named no problem of theirs, and `disk_healthy` was 1.

**Cause.** Both asked only the store of shared state, which goes on for a while in the space that its log has taken ahead.

**Fix.** `MembershipStatus` says whether the last save failed, and `status` and the gauge count that.

**Test.** `AilmentsTest.aDiskOnWhichTheViewCannotBeSavedIsNotHealthy` failed without the fix.

**What failed on the way.** Nothing.

**What is left.** Nothing looks at free space. A full disk shows only once a write has failed, so watch the space itself too.

**Cost.** `down` does not count such a node's copies as current.
