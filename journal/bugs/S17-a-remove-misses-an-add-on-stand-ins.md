# S17. A remove misses an acknowledged add that nodes in its reach have

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** A node that reached no home had its add acknowledged by three stand-ins. Another node, which reached everybody, removed the element at once. That was acknowledged, and the element stayed.

**Cause.** A removal asked beyond the homes only if its own node had seen trouble, or for 3 s after a stream had opened.

**Fix.** It now asks the shard's holders; see [L1](L1-an-agreed-read-lacks-an-acknowledged-write.md). A roll call for each removal would be too dear, so a node that becomes a holder tells all members in its reach,
and confirms the write only once they have answered or are out of reach, or after 3 s. A writer that finds itself with three copies and no home among them sends again those that did not ask for this.
A member that has not spoken on its present stream, or since the shard got its present homes, counts as a holder. That replaces the fixed 3 s.

**Test.** `StrandedWritesTest`: `aRemoveUndoesAnAcknowledgedAddThatNodesInItsReachHave`, and `aRemoveUndoesAnAddWhoseHomesFellSilentWhileItWasMade`.

**What failed on the way.** Nothing.

**Cost.** The first write that a stand-in takes of a shard in place of all its homes waits for a roll call. While a member is silent and not yet noticed that takes up to 3 s. A write whose homes all fall silent under it may take a second round trip.
Each change of view, and each stream that opens, costs a roll call. Other writes cost what they did, apart from one flag. Not measured.

**Left.** As the guide has always said, a removal does not wait for a node that takes over 150 ms to answer it.

**Review.** A stand-in at first waited only 100 ms for the members. A separate model review held up the packets to a remover for 400 ms, and its acknowledged remove left the element for good:
`HiddenWritesTest.aRemoveUndoesAnAddWhoseStandInsItWasSlowToHear`. The stand-in now waits for as long as the member counts as in reach. That costs time and copies where a cut has just begun and leaves the writer no home.
In five simulated runs with 30 nodes, such a write took 3.0 s where it had taken 1.1 s, and was on 6 to 9 disks instead of 3, since the writer tries other nodes meanwhile.
