# R1166. A test of supervisors may stop a child that has not begun to start

**Found by** a run of the suite.

**How it showed.** `DynamicSupervisorTest#s38_theParentsEndStopsChildrenInEveryState` threw once, as it asked for the pid of the child that should have been starting.

**Cause.** The test asked for that child and ended the parent at once. The child's `onStart`, which notes the pid, need not have run by then.

**Fix.** The test lets the start begin first, so the child is always in the state that it names. No assertion changed.

**Test.** That one. The failure was not repeated.

**Cost.** None.
