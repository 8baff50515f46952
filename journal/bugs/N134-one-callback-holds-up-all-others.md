# N134. One callback's send by a registered name holds up all other callbacks

**Found by** a separate model review of [the outbox](../the-outbox.md), in the simulator, before it was merged.

**How it showed.** A callback sent to a registered name whose holder's node was silent. Another callback's send to a local pid then arrived after 2,980 ms.

**Cause.** Troupe's threads share one outbox, and an entry that may be for anybody stops its line.

**Fix.** In that outbox, such an entry stands aside until its receivers are known. At first a later send by pid could then overtake it. So the later entries of the same callback wait for it in their lanes, and it takes its place there by its age. An outbox for each callback would lose the order of a chain of callbacks.

**Test.** `SenderOutboxTest#aCallbackThatSendsByARegisteredNameHoldsUpNoOther`, `aCallbacksSendByPidStaysBehindItsSendByARegisteredName` and the two after it.

**Cost.** Other callbacks wait for the look-up too, but only with messages to a process for which that callback has one waiting.
