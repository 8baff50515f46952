# N77. A move that runs out of time counts in full for each linked child on its node

**Found by** a model review of the core, on three real nodes.

**How it showed.** Three permanent children were linked to a kept process on their node, which always had a callback outstanding. Its move ended as `UNFINISHED`, their root gave up, and the node exited with 70. With the process on another node, all three shared one restart.

**Cause.** The fix of [N64](N64-a-move-ends-a-local-transient-child.md) knew a move only by the reason `MOVED`.

**Fix.** When a move's time runs out, the process itself is marked as its victim (`Worker.blameTheMove`). Its death is then a loss to those linked to it, whether it ends as `UNFINISHED` or is killed.

**Test.** `LinkedToAMoverTest#alsoIfThatMoveRunsOutOfTime`, whose two cases failed without the fix.

**What failed on the way.** Nothing.

**Cost.** If such a process crashes in its last 5 s, that too counts as a loss for its links.

**Review.** A model review reran the case once on three real nodes. The move ended as `UNFINISHED` on the children's node, the node stayed up, and each child was restarted once, as in the two controls. The older cases of `LinkedToAMoverTest` now have a stop timeout of 2 s, but their room is idle and their assertions are unchanged.
