# L11. A drain ends the doubt about a node's disk

**Found by** the model review that found [L10](L10-a-restart-ends-the-doubt-about-a-disk.md), by reading. A model review of the first fix showed the rest on real nodes.

**How it showed.** Three stand-ins acknowledged an add. Two stayed away, and the third lost its store. Then it left, or was removed for its silence and handed over. Only the two counted from then on, so an agreed read was `byAllHomes` without the add: on real nodes, for four keys of four.

**Cause.** The doubt was the node's own, and went with it.

**Fix.** A node that goes while in doubt leaves that doubt to the members (`InheritedDoubts`). Its drain or handover, also one under an alias, is not done until three members that are staying have answered a roll call which names it.
They name it in their own answers, so every reader counts it once, as a missing disk. They keep it until a conclusive roll call has found no holder, which in a calm cluster takes a second.
An heir that goes passes it on, and one that restarts is in doubt itself. A removed node no longer ends its own doubt, since it is not told who else was removed.

A drain is still refused while the node is in doubt and others are away, after a wait of 10 s. That spares the members a doubt that they could not end.

**Test.** `HiddenWritesTest.norIsItOnceThatStandInHasLeft` for a drain, and `DepartingInDoubtTest` for a removal and for a reader that joins later. All three failed without the fix.
The case of a replaced node passed without it too, because its successor is in doubt under the same name. The review's story on real nodes now passes. `RestartInDoubtTest` has the refusal.

**What failed on the way.** The first fix was the refusal alone. It missed a removal, and a store that is lost during the drain.
To keep such a node listed as not having handed over was considered and not built: each replaced node that hands over after a crash would then have needed `down`.
The simulator's membership scenario did not pass `onWholeDisk` on, so every node that joined was in doubt there. That hid the bug from the new tests, and is mended.

**Cost.** A roll call and its answer each have a list more, which is nearly always empty. A node in doubt goes up to a second later, and not at all while it reaches fewer than three staying members.
After a crash, a node may not be drained until the absent ones are back, excused or given up. While two nodes are away, that now holds for the heirs of a doubt too.
