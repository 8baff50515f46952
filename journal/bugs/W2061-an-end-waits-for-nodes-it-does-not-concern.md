# W2061. A leave waits for a slow node that it does not concern

**Found by** the same logs as [W2060](W2060-a-slow-node-holds-up-everybodys-joins.md). All thirty nodes warned that a change had waited 2 s for a node's lease.

**Cause.** A grantor confirmed its requests in order, and some revision is always owed to the slowest node. A clerk's node also had one batch under way to each set of seats.

**Fix.** A request waits only for the lessees that are owed its own revisions. Up to four batches with ends are under way to each set.

**Test.** `LeasesTest#anEndDoesNotWaitForASlowNodeThatHoldsOnlyOtherUsers`. It fails with the planted bug `lease-awaits-everybody`, which restores the old wait.

**Cost.** A crowd of leaves goes in up to four times as many batches.
