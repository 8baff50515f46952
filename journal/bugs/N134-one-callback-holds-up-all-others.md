# N134. One callback's send by a registered name holds up all other callbacks

**Found by** a separate model review of [the outbox](../the-outbox.md), in the simulator, before it was merged.

**How it showed.** A callback sent to a registered name whose holder's node was silent. Another callback's send to a local pid then arrived after 2,980 ms.

**Cause.** Troupe's threads share one outbox, and an entry that may be for anybody stops its line.

**Fix.** In that outbox, such an entry joins the line only when its receivers are known.

**Test.** `SenderOutboxTest#aCallbackThatSendsByARegisteredNameHoldsUpNoOther`.

**Cost.** In a callback, a send by pid can still overtake a send by a registered name that is not cached, a monitor of one, or a first publish. An outbox for each callback would keep that order, but lose the order of a chain of callbacks.

**Still open.** `SenderOutboxTest#aCallbacksSendByPidStaysBehindItsSendByARegisteredName` is marked: the receiver gets the second message first. The monitor and the first publish have no test.
