# N955. `moveTo` takes an entity that is on its way for stopped

**Found by** CI, in `PreviousHolderTest`, once [N954](N954-a-stall-during-a-move-loses-messages.md)'s fix had changed its schedule. Another seed showed the same refusals without that fix.

**How it showed.** A `moveTo` straight after another gave `false`, which means that the entity is not running.

**Cause.** The replicas named the next owner, whose claim had not won yet. It denied holding the name, so the look-up called that vacant.

**Fix.** A move looks again while some node has a grant of the name.

**Test.** `MoveAfterAMoveTest`.

**Cost.** After a lost release, `false` can take 3 s.
