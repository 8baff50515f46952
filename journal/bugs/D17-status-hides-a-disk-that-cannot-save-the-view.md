# D17. `status` says nothing of a disk on which the view cannot be saved

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** Three of five disks were full. Their nodes logged that they could not save the view, so a restarted node was never admitted. `status` named no problem of theirs, and `disk_healthy` was 1.

**Cause.** Both asked only the store of shared state, which goes on for a while in the space that its log has taken ahead.

**Fix.** `MembershipStatus` says whether the last save failed, and `status` and the gauge count that.
The pulse counts too ([D22](D22-a-voter-whose-disk-hangs-keeps-its-vote.md)), so a disk that takes no small file shows within 5 s, even on an idle node.

**Test.** `AilmentsTest.aDiskOnWhichTheViewCannotBeSavedIsNotHealthy` failed without the fix.

**What failed on the way.** Nothing.

**What is left.** Nothing looks at free space, so there is no warning before a write fails. Watch the space itself too.

**Cost.** `down` does not count such a node's copies as current.
