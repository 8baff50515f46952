# N52. A stop drops last sends that wait for a half-full node

**Found by** a tester of the fix of N47, on real nodes, in one run with a control.

**How it showed.** A kept producer sent 300 rows of 128 KB by name to a slow consumer, on a node that had half of its mailbox budget in use. The producer's node got SIGTERM and ended after 104 s. Only 260 rows were handled. Nobody watched, so signals were not checked.
With the consumer's node empty it ended after 1.2 s, and all were handled. Before the fix of N41, 257 were.

**Cause.** `LastSends` fetches as one that can wait, which is refused past half of the budget. A node that is closing cannot wait.

**Fix.** None was tried; it was found too late. The next thing to try is to fetch as urgently as a watcher does while the node closes. That would leave receivers that are at the brim.

**Test.** `ManySlowConsumersTest#norIfTheirReceiversNodeHasNoRoomForThem` is expected to fail: 210 of 300 rows are handled. Its rows weigh more than the receivers' whole budget, which is a harder case than the tester's. Its sibling is the control.
