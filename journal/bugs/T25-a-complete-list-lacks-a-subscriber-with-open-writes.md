# T25. A complete list lacks a subscriber that moves with open writes

**Found by** a model review of the fix of [L8](L8-a-list-of-members-lacks-someone-during-a-long-recovery.md), on real nodes.

**How it showed.** A kept subscriber made 1,000 writes and was moved. From 2.1 to 4.1 s later, lists were called complete and lacked it.

**Cause.** Its name is held until its writes have ended. Its old node stood in for it for only 2 s, and nobody called it late.

**Fix.** A process that has ended in order to run elsewhere counts as starting until its name has been let go.

**Test.** `ListingInARecoveryTest#whileAnOpenWriteHoldsUpItsMove` failed before. On real nodes each list was now whole or said that it was incomplete.

**What failed on the way.** Nothing.

**Cost.** A move that waits for over half a second in that way makes all lists incomplete meanwhile, and for 3 s more.
