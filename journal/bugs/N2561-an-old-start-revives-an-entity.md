# N2561. A start from before `withStartOnDemand` revives an entity that has ended

**Found by** a model's test of a deploy on real nodes, at `ae0fa7da`.

**How it showed.** A deploy added the option and restarted all nodes. Entities were used, and answered `stopAndReply`. After the next restart of a node all 40 ran again.

**Cause.** Such a kind's end writes nothing, so the old start stayed in the ledger, and an audit honoured it.

**Fix.** Every end looks for starts and removes them, whatever its kind stores. Having the running entity remove it at an audit lost, since it can end before that. The first fix had the audit remove such starts without a run. A model's test of it showed that one canary with the option then erased starts which the other nodes relied on.

**Test.** `TrueEndsTest#aStartFromBeforeAKindBeganToStartOnDemandRevivesNoEntityThatHasEnded`.

**Cost.** Each end of such an entity, a quiet room's passivation too, waits for one read of shared state. That was not timed.
