# N114. A message that a fault has delayed waits on with a successor, past its 15 s

**Found by** the simulator, in one of some 1,400 seeds, before [the successor's mailbox](../the-successors-mailbox.md) was released.

**How it showed.** After a restart of the whole cluster, a call waited 9.2 s for its look-up, and was given to a successor. The run before that had a goodbye for an unreachable name, and then a node that it had sent to crashed. The call had no outcome after 15 s.

**Cause.** The look-up has 10 s, and faults can delay a successor's start by over 5 s more.

**Fix.** A message that has waited over 3.5 s, which takes a fault, is signalled as lost if its successor has not started 14 s after the send. It stays in the mailbox, as `NO_CONNECTION` allows.

**What was turned down.** Counting the 15 s from when the message gets its pid weakens the promise. Ending a successor that waits 5 s would lose mail in planned moves, since slow disks cannot be told from faults. Keeping an old message from successors would let it expire in a long stop hook.

**Cost.** A call that has waited through a fault fails after 14 s also if only a long stop hook keeps the successor from starting.

**Test.** `FateDuringAMoveTest#whenItHasWaitedThroughACutAndItsSuccessorIsSlowToStart`, which fails without the fix.
