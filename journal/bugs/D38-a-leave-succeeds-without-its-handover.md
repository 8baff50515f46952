# D38. A leave succeeds although the node has not handed over

**Found by** reading, and then shown in the simulator.

**How it showed.** A node was cut off as it began to leave, and was removed. After the heal it could not hand over, and gave that up after ten minutes. Its `leave()` then completed normally, so its owner might have destroyed the only copies of some writes.
If it had been declared down during the cut, `leave()` completed at the heal, with no handover at all.

**Cause.** Every way out of the cluster completed the leave. And a leaving node took itself for done if it was not on the list of removed nodes, which one that is declared down never is.

**Fix.** The leave fails, and says to keep the data folder, if the handover is given up or another node has taken the name. The node then fails, like any that was removed.
A leaving node skips the handover only if its last view had it as leaving and without seats.

**Test.** `InterruptedLeaveTest.theLeaveFailsIfTheHandoverIsGivenUp` and `aNodeThatWasDeclaredDownMeanwhileHandsOverFirst` failed without the fix. No test has a leaving node learn of its namesake from a view, since its streams tell it first.

**What failed on the way.** Nothing.

**Cost.** A leaving node that was declared down while it ran stays until it has handed over. One that had already given up its last seat still does not; `down` is only for nodes that are gone.
