# N290. A look-up sends a process to another node than `moveTo` has named

**Found by** a test of the test cluster for users.

**How it showed.** With no fault, `moveTo("n2")` answered true, and the caller's next call started the process on another node, where it stayed. That happened in 24 of 40 seeds.

**Cause.** A name was reserved for its heir only if a sender was waiting already. Otherwise it was vacant from the release until the heir's claim, and a sender that found it so chose a host of its own.

**Fix.** A move that was asked for by `moveTo` always goes by an `EntityHandoff`: the heir makes the successor first, and the replicas reserve the name for it.

**Test.** `SuccessorTest#aLookUpDoesNotDivertAMove`.

**Cost.** Two more round trips in such a move, not measured. If the heir dies just then, the name stays reserved for 3 s, as if it had held it. Drains and shares are as before, since any host will do for them.
