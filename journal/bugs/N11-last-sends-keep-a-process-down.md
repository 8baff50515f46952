# N11. A last send to an unreachable name keeps a kept process down, and its own mail is dropped

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** In a partition, a call that came during a passivation failed with `NO_CONNECTION`, with caller, process and group all on the larger side.

**Cause.** A successor waits for its predecessor's last sends, for up to 10 s. Only a move or a stop cut that short, so after a passivation or a crash the waiting messages expired first.

**Fix.** After a crash, or a passivation during which somebody wants the process, the dead run makes way after a second (`Predecessors`), and the successor starts on the same node.
It begins with a marker in its order of sends for each name that its predecessor still waits for. So only what could overtake those messages waits. The name is not given up before they are over, and they are dropped if it is lost.

Otherwise a `Vigil` looks after the senders. It drops the last sends once senders have waited 7 s, as a move does.

**Test.** `RestartBehindLastSendsTest`. `#norDoesItKeepTheCallerWaiting`, `#norDoesACrashKeepItDown` and `#theSuccessorsMessagesStayBehindTheGoodbye` failed while the successor waited. It has not been run on real nodes.

**What failed on the way.** The first fix had only the `Vigil`, and left the process down for 7 to 10 s. It also dropped sends that only waited for room ([N41](N41-a-move-drops-messages-for-a-slow-receiver.md)).

**What was left.** Since the second fix of [N54](N54-a-consumer-that-calls-back-waits-in-a-cycle.md), one that was stopped or has ended by its own wish starts here too (`#norDoesAStop`, which failed without that). After a move the successor starts on another node, which has no markers. So it still waits for 7 to 10 s. `#norDoesAMoveKeepTheCallerWaiting` shows that, and is expected to fail.
A shorter wait would drop last sends whose receiver is only moving or being revived.

**Two cures for moves were built, and failed.** With each the caller was answered in time, and each broke something worse. Their tests stay.
- *Pass the markers on*, as for [N44](N44-a-successor-overtakes-a-message-for-a-moving-receiver.md), once the receiver has been out of reach for 2 s. When the cut then changed, so that the heir lost the old node and reached the receiver first,
  that heard `hello 2`, `goodbye 2` and then `goodbye 1` (`#aMovedSuccessorDoesNotOvertakeTheGoodbye`). Only the name, while the old node holds it, keeps the order under such faults.
- *Put the move off*, and run again here, as for N54. Each new stop sends a new goodbye, so a drain had not ended after 60 s (`#aDrainEndsAlthoughTheUserIsCalledAllTheTime`).

The first could be made safer if the old node dropped such sends whenever a stream ends. That was not built: it would lose, in each change of a partition, messages that are delivered now.

**Cost.** In those cases, last sends that would have found their holder between the seventh and the tenth second are dropped, if others are waiting.

**The last fix.** A process dies when its [outbox](../the-outbox.md) is empty, or 3.5 s after its last hook. So an unreachable name keeps it down for that long, and a slow receiver not at all. `RestartBehindLastSendsTest#norDoesAMoveKeepTheCallerWaiting` passes. A shorter time would drop more goodbyes.
