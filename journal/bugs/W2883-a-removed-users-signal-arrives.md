# W2883. A removed user's signal arrives after the removal's answer

**Found by** a model's test of what [W2490](W2490-a-removed-users-post-appears.md) had left.

**How it shows.** A "typing" signal waits in a stalled link. Its sender is removed, and the room's listeners get the signal after that has been answered.

**Cause.** Signals go through a plain topic, which has no `Doorway`, and which a removal does not tell.

**Fix.** A signal carries its session's `Standing`, and passes a `Doorway` in its topic's own process (`SignalGate`). For that a plain topic may have a `Gatekeeper`. A removal tells that gate beside the room. If the gate does not answer, the removal waits the 1.5 s after which the gate reads the user's record by itself. A signal of an erased user is refused in the same place. Nodes of 0.1.0 would publish the removal's word as a signal, so it is sent only after `finalize`.

| Option | Why it lost |
| --- | --- |
| A new kind of entity for signals | Each listener would need both topics until `finalize` |
| The listeners drop what follows a published mark of the removal | One that begins later, or has lost the mark, passes the signal on |
| Signals go through the room | The second hop can stall as the first did |

**Cost.** A removal starts the process of the room's signals, and takes 1.5 s while that is out of reach. The first signal after a quiet minute costs a read of one record.

**Test.** `OnItsWayTest#norDoesASignal` was marked. It now finds the removal's answer in each topic's order, since a signal from before the answer may be heard just after it.
