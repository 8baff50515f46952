# N52. A stop drops last sends that wait for a half-full node

**Found by** a tester of the fix of N47, on real nodes, in one run with a control.

**How it showed.** A kept producer sent 300 rows of 128 KB by name to a slow consumer, on a node that had half of its mailbox budget in use. The producer's node got SIGTERM and ended after 104 s. Only 260 rows were handled. Nobody watched, so signals were not checked.
With the consumer's node empty it ended after 1.2 s, and all were handled. Before the fix of N41, 257 were.

**Cause.** `LastSends` fetched as one that can wait, which is refused past half of the budget. A node that is closing cannot wait.

**Fix.** Once a node begins to close, it fetches as urgently as a watcher does, and so gets room up to the brim at seven eighths. A drain alone does not, since it can wait. So after SIGTERM this happens when the drain has had its minute.

**Test.** `StopBesideAFullNodeTest#noRowIsLostIfTheyFitBelowTheBrim`. With 140 and with 190 MB of 256 MiB in use, 22 of 50 rows were handled without the fix.
It replaces a test in `ManySlowConsumersTest` that did not show this bug: its consumers had no room for 30 s, got all their rows [at once](../../docs/names.md#sending), and died of `MAILBOX_OVERFLOW` before the stop began.

**What is left.** Last sends that do not fit below the brim, or weigh more than a mailbox may be overdrawn by, are still dropped, and a watcher gets `NO_CONNECTION`. `#norAreTheyLost` is expected to fail.
Their node must end, and to force them on the receiver's node would end its processes ([N47](N47-fetches-together-pass-the-nodes-budget.md)). Only a third node could keep them, which was not tried.

**Cost.** A closing node can fill another to the brim, where that refuses heavy offers until its mailboxes have emptied. A tester then sent 56 MB more by plain sends, and both consumers there died of `MAILBOX_OVERFLOW`, in two runs of two; before the fix they lived, and the rows were lost instead. The rows also go in one burst, and in one run with slow TLS that ended the stream, so that 258 of 300 arrived.
