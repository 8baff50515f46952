# D22. A voter whose disk hangs keeps its vote, and `status` says that all is well

**Found by** two model reviews of the operator's tools, on real nodes.

**How it showed.** The disks of two voters of five hung. A third voter was restarted, and was not admitted until they thawed. On idle nodes `status` named no disk.

**Cause.** A disk counted as failing only when saving the view returned an error. A write that never returned did not count, and nor did the pulse, which is written every 5 s.

**Fix.** `WriteWatch` follows the writes of both. One that fails, or has taken 20 s, makes the disk count as failing until the next succeeds. Its vote then goes to another member, and `status` names it.

**Test.** `MembershipStoriesTest.votersWhoseDisksHangAreReplaced` and `AilmentsTest.norIsOneThatFailsWhileItsNodeIsIdle` failed without the fix.

**What failed on the way.** Nothing.

**Cost.** A disk that fails now and then moves a vote more often. A hang shows after up to 25 s. Views still wait while most voters' disks hang at once, or if no other member can take the vote.
