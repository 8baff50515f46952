# N2561. A start from before `withStartOnDemand` revives an entity that has ended

**Found by** a model's test of a deploy on real nodes, at `ae0fa7da`.

**How it showed.** A deploy added the option and restarted all nodes. Entities were used, and answered `stopAndReply`. After the next restart of a node all 40 ran again.

**Cause.** Such a kind's end writes nothing, so the old start stayed in the ledger, and an audit honoured it.

**Fix.** A kind that stores no starts runs on none. The audit that finds one has it removed. Having the running entity remove it lost, since the entity can end before the audit. A read of the ledger at each end lost too, since every quiet room would pay for it.

**Test.** `TrueEndsTest#aStartFromBeforeAKindBeganToStartOnDemandRevivesNoEntityThatHasEnded`. A test in `ResourcesTest` demanded that one run, and now demands the removal without it.

**Cost.** After such a deploy the entities wait for their first use, as the option says.
