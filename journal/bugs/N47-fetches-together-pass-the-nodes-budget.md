# N47. The last sends of many producers together pass their receivers' budget

**Found by** a model review of the fix of [N41](N41-a-move-drops-messages-for-a-slow-receiver.md), on real nodes with no fault.

**How it showed.** 20 kept producers each sent 150 rows of 128 KB to a slow consumer, and were passivated. 5 consumers died of `MAILBOX_OVERFLOW`, and their rows were lost.
When 2,400 producers each had one offer accepted, 525 consumers died. Nobody died if the producers stayed, and the first story passed before that fix.

**Cause.** A second after a kept process's death, its paced messages were fetched as an overdraft. That was bounded for each mailbox, but not for all together. So it undid the pacing that kept their node within its budget.
A watcher's fetch ([N30](N30-a-paced-backlog-turns-a-normal-end-into-no-connection.md)) had the same hole.

**Fix.** A fetch is granted only if the receiver's node has room for it, beside what it has promised to other fetches (`Reservations`). Otherwise the messages stay paced, and it is asked again.
- For a successor there is room up to half the budget, where pacing stops too.
- For a watcher, whose signal is due, there is room up to the brim at seven eighths.
- A fetch of less than 1 KiB needs none.

**Test.** `ManySlowConsumersTest`. In all five cases of `#sentRowsEndNoConsumer` and `#norDoOfferedOnes` consumers died without the fix. In the review's two stories on real nodes nobody dies now.

**What failed on the way.** Nothing.

**Cost.** One more field in the request for an overdraft. While the receiver's node is half full, a successor waits for its predecessor's paced messages, as it does for [those that are too heavy](N41-a-move-drops-messages-for-a-slow-receiver.md).
If they do not fit below the brim, a watcher gets `NO_CONNECTION` and they follow it ([N2](N2-a-normal-end-is-reported-as-no-connection.md)). Room that was promised can stay reserved for 10 s after the messages have been handled. Not measured.
