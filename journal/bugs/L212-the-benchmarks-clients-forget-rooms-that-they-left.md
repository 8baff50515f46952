# L212. The benchmark's clients forget where they left a room

**Found by** the audit of `shapes/faults-during-moves`, once: "a client got posts again". That run had two cores a node, and lost leases with no fault. The client's node was never killed. Neither the ledger nor the whole finding was kept.

**Cause.** A session hears of a leave late, and may read beyond the point at which the user joins again. If the client then reconnects, it gets those posts again unless it [brings its `left`](../../docs/protocol.md#coming-back).
The benchmark's clients did not, and in the runtime they also dropped the position of a room that a sign-in omitted. So the audit demanded what the protocol does not promise them.

**Proof.** With the old clients, the first 34 s of that workload on starved cores brought the finding in one run of three. That client had read up to post 41 when it was told `left`, and six seconds later began again after post 40.
A session guards against that by itself, so the client must have reconnected in between, which the ledger does not record for a room that was left. That the first finding had this cause too is inferred.

**Fix.** The clients keep both as the protocol says, also from one node to the next. The audit is unchanged. What only the clients on sockets did for an omitted room, all now do.

**Test.** `ArrivalTest#aClientBringsWhereItLeftARoomToItsNextConnectionAndNode`.
