# L212. The benchmark's clients forget where they left a room

**Found by** reading, after the audit of `shapes/faults-during-moves` had once said "a client got posts again". That run had two cores a node, and lost leases with no fault. The client's node was never killed. Neither the ledger nor the whole finding was kept.

**Cause.** A session hears of a leave late, and may read beyond the point at which the user joins again. If the client then reconnects, it gets those posts again unless it [brings its `left`](../../docs/protocol.md#coming-back).
The benchmark's clients did not, and in the runtime they also dropped the position of a room that a sign-in omitted. So the audit demanded what the protocol does not promise them.

**Not proven:** that this caused that finding. Without a kill, the finding needs either a `left` between the two stretches, or an epoch that returns, and by reading we found no way for the second.

**Fix.** The clients keep both as the protocol says, also from one node to the next. The audit is unchanged. What only the clients on sockets did for an omitted room, all now do.

**Test.** `ArrivalTest#aClientBringsWhereItLeftARoomToItsNextConnectionAndNode`.
