# N125. A closing heir gives a successor no time for its work

**Found by** a separate model review, before [successors](../the-successors-mailbox.md) were released.

**How it showed.** An entity's stop hook took 8 s, and its heir was closed meanwhile. The successor started, and ended at once as `UNFINISHED`, with a callback lost and no fault.

**Cause.** It was given what was left of the 5 s that a closing node gives its entities.

**Fix.** It has those 5 s from its own start. The node waits 40 s for its entities in any case.

**Test.** `SuccessorTest#andGivesItTimeToFinishItsWork`.
