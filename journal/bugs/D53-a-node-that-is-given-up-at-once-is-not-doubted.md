# D53. A node that dies in its handover and is given up at once does not count as a missing disk

**Found by** a model review of the fix of [D50](D50-a-given-up-node-no-longer-counts.md), in the simulator. It is a case that that fix left out.

**How it showed.** Among nine nodes, a zone of three acknowledged an add beyond a cut, and was removed. One of them reached the members again, and was killed before it had handed anything over. When `down` followed at once or after 0.5 s, an agreed read was `byAllHomes` without the add, which the other two still had. After 1.5 s it was unsure, as it should be.

**Cause.** A view does not say why a node has come off the list. `Departures` takes one that was in reach within the last second to have handed over.
By reading, the same holds for a leaving member, for a listed start that is given up by its id while it runs and is in reach, and for up to 4 s after a loss of power, since streams outlive that by 3 s.

**Fix.** The view lists the starts that were given up, until [the horizon](../the-horizon.md) passes them. `Departures` is gone.

**Test.** `GivenUpTest#soDoesOneThatDiesInItsHandoverAndIsGivenUpAtOnce`. It was not tried on real nodes.

**What failed on the way.** To doubt every node that comes off the list made that test pass. But a node that has handed over in order then keeps agreed reads unsure for as long as two others are away, and `DepartingInDoubtTest#aNodeWithAWholeStoreLeavesNoDoubt` failed.

**Cost.** None.
