# S17. A remove misses an acknowledged add that nodes in its reach have

**How it showed.** A node that reached no home had its add acknowledged by three stand-ins. Another node, which reached everybody, removed the element at once. That was acknowledged, and the element stayed.

**Cause.** A removal asked beyond the homes only if its own node had seen trouble, or for 3 s after a stream had opened.

**Fix.** It now asks the shard's holders; see [L1](L1-an-agreed-read-lacks-an-acknowledged-write.md). A roll call for each removal would be too dear, so a node that becomes a holder tells all members in its reach,
and confirms the write only once they have answered, or after 100 ms. A writer that finds itself with three copies and no home among them sends again those that did not ask for this.
A member that has not spoken on its present stream, or since the shard got its present homes, counts as a holder. That replaces the fixed 3 s.

**Test.** `StrandedWritesTest`: `aRemoveUndoesAnAcknowledgedAddThatNodesInItsReachHave`, and `aRemoveUndoesAnAddWhoseHomesFellSilentWhileItWasMade`.

**What failed on the way.** Nothing.

**Cost.** The first write that a stand-in takes of a shard in place of all its homes waits for a roll call, up to 120 ms. A write whose homes all fall silent under it may take a second round trip.
Each change of view, and each stream that opens, costs a roll call. Other writes cost what they did, apart from one flag. Not measured.

**Left.** A remover that takes over 100 ms to hear a holder may still miss the add, as it may miss what only a slow node has.
