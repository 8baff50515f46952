# L210. The benchmark gives a client that has lost two nodes the positions of the first

**Found by** the audit of `shapes/every-fault-in-a-surge` on five cores, once: "a client got posts again", nine times.

**Cause.** It is the benchmark's. A node begins to save its clients 2 s before it is killed. In that workload those are the 2 s after a pause, and on starved cores it may not get through them.
For a client that was not saved, the next node looked at the log of the node before, as if the client had never arrived in between. So the client signed in with positions from before the first kill, and the chat rightly sent what followed them.

**Proof.** The first run's ledger was not kept, and in two more runs, on four cores, all clients were saved in time. With the pause moved up to the kill, at a ninth of the size, the finding came 41 times.
Each of the three clients that we looked at had the same stretch in the ledgers of two nodes, and on the third node was "displaced" from the first kill until after the second. The first run also had such times. That it had this cause is inferred from them.

**Fix.** A node's log says when all its clients have been saved. Only then does a missing client count as never having arrived; otherwise it signs in as a new one, as the node's own clients did already.
And a node begins to save before a pause that would take that time from it. The audit is unchanged. The forced run then passed, with nothing unaudited.

**Test.** `ArrivalTest#aClientWhoseSecondNodeSavedNothingSignsInAsANewOne`, which fails without the fix.
