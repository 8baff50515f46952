# S16. A backup can lack a write that was acknowledged before it

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** The homes of a key were copied during a short cut, and the other nodes 5 s later. The restored cluster lacked a write that only stand-ins had at first.

**Cause.** Hints move to their homes and are then forgotten, without a change of view. The guide's condition for a backup did not rule that out.

**Fix.** The instruction was wrong, and has changed: a backup begins when no node has data on its way home. `status` now says which nodes have.
`shardsToHandOver` counts a shard as soon as the node has stored a write in place of all its homes, and no longer only after the next look at its disk.
Snapshots that are begun against this advice can still lack a write: no fixed time for keeping hints would cover every distance between them.

**Test.** The test that showed it took its backup at a moment that the guide now forbids. It is replaced by
`StrandedWritesTest.aBackupThatBeginsWhenNoDataIsOnItsWayHomeHasWhatWasAcknowledgedBeforeIt`, which has the same cut and the same order of snapshots, and begins as soon as the nodes' figures allow.
No test looks at the line that `status` prints.

**What failed on the way.** Nothing.

**Cost.** An operator may have to wait for a moment, or for as long as a node is away.

**Review.** By reading only. The new test keeps the cut, the order of snapshots and the assertion, and leaves more time between the snapshots. The cure is a condition that the operator must heed: a backup that is begun against it can still lack a write.
