# N87. In a move, a `receive` misses a message by a name that the process has registered

**Found by** a model review of the fix of [N74](N74-a-move-loses-messages-by-a-registered-name.md), which caused it, on three real nodes with no fault.

**How it showed.** A handler waited 3 s in `receive` while its process was moved. The message, sent by the registered name, came back with `NO_PROCESS`, and the `receive` ran out, in 3 of 3 tries. Before N74 it arrived at once.

**Cause.** A process that is in a handler has not come to the request to stop, so it did not count as stuck. Its senders were let in only after 4 to 7 s.

**Fix.** While the process is in a `receive`, those who wait to send by such a name count as needed, and are let in after 50 ms.

**Test.** `AliasesTest#aMessageThatAReceiveWaitsForIsLetIn`, which failed without the fix. On real nodes the message now arrives in 3 of 3 tries.

**What failed on the way.** Nothing.

**Cost.** A model review of this fix found [N90](N90-senders-keep-a-receiving-process-from-moving.md). A message by the kept name still waits for the successor, as it always did. By reading, a `receive` in `onIdle` gets nothing new by either name.
