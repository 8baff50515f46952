# N52. A stop drops last sends that wait for a half-full node

**Found by** a model review of the fix of N47, on real nodes, in one run with a control.

**How it showed.** A kept producer sent 300 rows of 128 KB by name to a slow consumer, on a node that had half of its mailbox budget in use. The producer's node got SIGTERM and ended after 104 s. Only 260 rows were handled. Nobody watched, so signals were not checked.
With the consumer's node empty it ended after 1.2 s, and all were handled. Before the fix of N41, 257 were.

**Cause.** `LastSends` fetched as one that can wait, which is refused past half of the budget. A node that is closing cannot wait.

**Fix.** Once a node begins to close, it fetches as urgently as a watcher does, and so gets room up to the brim at seven eighths. A drain alone does not, since it can wait. So after SIGTERM this happens when the drain has had its minute.

**Test.** `StopBesideAFullNodeTest#noRowIsLostIfTheyFitBelowTheBrim`. With 140 and with 190 MB of 256 MiB in use, 22 of 50 rows were handled without the fix.
It replaces a test in `ManySlowConsumersTest` that did not show this bug: its consumers had no room for 30 s, got all their rows [at once](../../docs/names.md#sending), and died of `MAILBOX_OVERFLOW` before the stop began.

**The second fix.** Last sends that did not fit below the brim, or weighed more than a mailbox may be overdrawn by, were still dropped. Their node must end, and to force them on the receiver's node would end its processes ([N47](N47-fetches-together-pass-the-nodes-budget.md)).
So what is left when the close has waited its 42 s now goes to a third node (`Relay`).
- That node hosts both kinds, and starts a `Courier`, which sends them by name and ends. They are then its last sends: they wait in a lobby for the receiver's room, a drain waits for them, and a stop passes them on again.
- All nodes first keep their place, as for [N44](N44-a-successor-overtakes-a-message-for-a-moving-receiver.md), so the producer's successor stays behind them. A watcher gets `NO_CONNECTION` as before, and they follow.
- A node that still ends with last sends logs an error. It had said nothing.

`#norAreTheyLost`, the stories of `CourierTest`, and `LastSendsOfAClosingNodeTest` on three real nodes in one JVM failed without it.

**What failed on the way.** If the successor was moved in its turn, its own sends behind that place were taken for unreachable, and dropped after 7 s. They now count as waiting for a slow receiver (`#theSuccessorsOwnRowsAreNotDroppedIfItIsMovedAndWanted`), so that move waits for the rows.
If the consumer was moved instead, those sends had to look for it again with a deadline that was past, and were dropped, as on three real nodes. They now get 3 s from the end of the place (`#norIfTheConsumerIsMoved`, which failed without that).
At first they went to the third node as soon as the close began. With slow TLS that burst ended the stream in one run of two, and a model review got 53 of 63 rows, although the closing node could have stayed and delivered them at the receiver's pace.
Now it first does all its waiting, as before this fix, so only what it would drop goes that way. `#noneGoesThereWhileTheClosingNodeCanStillWait` failed without that. On three real nodes with slow TLS, 63 of 63 then arrived, and 90 of 90 where some were left for the third node, in one run each.
They go sooner only if the receiver has had no room for 25 s, since after 30 s they would be forced on it. Without that exception the consumer of `LastSendsOfAClosingNodeTest` died of `MAILBOX_OVERFLOW`.

**The third fix.** A close without a drain waited only a second for last sends whose receiver had been down for 2 s. It now waits until they have arrived or expired, within its 40 s for the kept processes. Their successor starts meanwhile, and keeps their place (N44).
`StragglersTest#theyAreNotLostIfTheirNodeIsClosed` failed without that. The cost is a longer close, also if that receiver can start nowhere and the sends must expire.

**What was left.** They are still dropped, with that error and `NO_CONNECTION` for a watcher, in these cases:
- No third node hosts both kinds, or none has room: each takes them only while all that waits in its lobbies stays under 128 MiB. `CourierTest#norAreTheyLostIfTheyAreTooHeavyForIt` is expected to fail.
  Some such bound must exist, since messages are kept only in memory and a stop must end. To share one backlog among several nodes would raise it, and was not built.
- Their order with the process's other sends could not be kept from another node: a send by pid is queued behind them, there are several names and one is a registered one, or they are themselves queued behind those of an earlier run.
- Their receiver stays down for longer than the close waits, which is 47 s, and no drain has waited for them. No third node is asked for those.
- Some are calls or tracked sends, whose outcome is on the closing node.

**Cost.** A closing node can fill another to the brim, where that refuses heavy offers until its mailboxes have emptied. A model review then sent 56 MB more by plain sends, and both consumers there died of `MAILBOX_OVERFLOW`, in two runs of two; before the fix they lived, and the rows were lost instead. The rows also went in one burst, which could end a slow stream ([N65](N65-a-burst-of-waiting-messages-ends-a-slow-stream.md)).
The way by a third node is still such a burst. It makes a stop up to 6 s longer, and briefly counts towards that node's mailbox budget. The rows are lost if that node dies. If it is stopped in its turn, a successor that is already running can overtake them.
The names have one more question on the wire.

**Review of the hand-over.** A model review stopped real nodes beside slow consumers, with stalls of 27 to 30 s and with two nodes closing at once. All rows arrived in order, where `584bc4bc` delivered 53 of 90, except when the majority was lost or the producer was killed; both were signalled. Such a stop took up to 112 s.
`LastSendsOfAClosingNodeTest#alsoIfTheConsumerTakesSomeAllTheTime` shows that `Departure.finishLastSends` begins the hand-over, and fails if it does not. The simulated tests begin it themselves.

**Review of the test.** The new set-up of `LastSendsOfAClosingNodeTest` was read. It keeps the consumer down while the rows are sent, and still demands every row, once and in order, within the same time. In the first story the consumer still takes nothing until the node has closed, so that is as strict as before.

**Review of the third fix.** Three real nodes had kept processes whose stop hooks sent to other kept names and to a vacant one. Closed one after another they took 0.7, 3.1 and 3.1 s, as before. With SIGTERM for all at once, when no receiver can start, they took 11 s instead of 4.4 s. Each was run once.

**The last fix.** No process has last sends any more: a producer is held back by its [outbox](../the-outbox.md) while it lives, and its rows wait in their receiver's mailbox. Rows that the receiver cannot hold overflow it, as by pid, so use `offer`. `StopOfAProducersNodeTest` has the stories, and the third node is gone.

**Since [the outbox](../the-outbox.md).** A `send` does not wait for room. So 160 rows of 1 MB overflow a slow consumer's default mailbox, whether or not their node stops: that is the mailbox's bound. The same rows do not overflow a consumer that keeps up with them, also if they have waited for its move (`BacklogOfAMoveTest`).
