# R2941. A yield lasts for minutes on busy cores, and `status` is not well meanwhile

**Found by** a model's run of the chat's checker, seed 611842, at `887cc58b`. It is probably a regression of [R2730](R2730-a-node-without-cores-yields-late-and-for-good.md).

**How it shows.** Five nodes shared four cores, which were 88% busy. One yielded during a fault, and 120 s after that fault `status` still said that it had too few cores. So a script that waits for `status`, as a rolling restart does, stands still. On [120 machines](../slow-machines-among-thirty.md#120-machines) 27 nodes yielded, and 7 yields ended. Nothing was lost.

**Cause,** by reading. Nodes that share cores count each other's time as denied, and a wait of 5 ms then starts a yield. `Health.lookAtYield` keeps it up while the cores are over 85% used or denied, for up to `LONGEST_RECOVERY`. It does not ask whether the others have more room.

**Fix.** A node that is squeezed or full itself no longer renews a peer's place to yield, unless that peer is 50 ms behind. The place runs out with its lease, after 54 s. That still outlasts a recovery which fills all cores, in which nothing should be taken back.

**Test.** `HealthTest#aYieldEndsWithinAMinuteOnceNoOtherNodeIsBetterOff` failed in both its cases without it.

**Cost.** In a cluster that stays full for over a minute, a node with slightly fewer cores takes its rooms back.
