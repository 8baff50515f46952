# S2. Replaced nodes that restart before the heal never hand over

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** A zone was cut off and replaced, acknowledged a write, and was restarted. After the heal its three nodes ran and reached the cluster, and the write was missing. `status` warned of nothing.

**Cause.** Only a running member could learn that it was replaced. A new start on its disk waited as a twin for ever. And only nodes that were removed for their silence were listed.

**Fix.** A refusal now names the start that holds the name. If that is not the one whose disk this node has, and it is still refused after 5 s, the node stops and hands over under an alias, as a replaced member does.
The wait is for a holder that has just lost power, and seems to answer for a moment. A twin with an empty disk, or with a copy of the running holder's, waits as before.
Every start whose name goes to one on another disk is listed with the removed nodes. A later start takes it off the list by handing over only with evidence of its end, since a snapshot lacks the later writes.

**Test.** `StrandedWritesTest.replacedNodesHandOverEvenIfTheyHaveRestartedMeanwhile`, and `ReplacedMachineTest` with real machines. The scenario `replaced-zone` now restarts some replaced nodes, and catches the planted `restarted-without-handover`.
`ReplacedNodesTest` expected that replaced nodes are not listed, and now expects that they are.

**What failed on the way.** With those restarts, 6 of 160 seeds failed. The old node had its successor's address, and a neighbour relayed its request to join.
The leader took that for a restart, and put it in the place of its healthy successor. A start whose disk is not the member's, and that has no evidence of the member's end, now waits until that is silent.
Two of 320 seeds then failed by an older mistake of the scenario: it healed its last cut just after starting a successor, which was rightly turned away as a twin. That cut now lasts 8 s beyond a replacement, as all others did.

**Cost.** A refusal is 8 bytes longer. After a lost disk or machine, `status` warns until `bin/troupe down` is given the old start's id.
A replaced node that its supervisor keeps starting exits after a few seconds each time, where it used to wait.

**Review.** By reading, with fresh seeds of `replaced-zone`, and with machines replaced one by one. That showed that three listed nodes kept `byAllHomes` false for good, which is mended; see [L1](L1-an-agreed-read-lacks-an-acknowledged-write.md). The changed tests were compared with the old ones, and check no less. The scenario's longer last cut is needed for its successors to be admitted at all.
