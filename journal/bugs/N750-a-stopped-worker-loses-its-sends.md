# N750. A process that is ended from outside loses its sends by name

**Found by** a model's test of the core on real nodes, at `3cbd999b`.

**How it showed.** A supervised worker sent to an entity by name and replied. Its caller then stopped it in order. None of 100 such messages was handled, and none came back.

**Cause.** Only a process that ended by itself waited for its outbox. Every other death, by an exit signal, a link, a kill or an overflow, discarded it.

**Fix.** One rule for all ends: a process is buried, and so signalled, only when its outbox is empty. It is dead from the signal on, as before. Only the loss of its name or the end of its node drops what waits, since a successor may run by then.

**Test.** `SenderOutboxTest#whatWaitsOutlivesASenderThatIsEndedFromOutside` and the two after it. `UnfoundHolderTest#aKillDropsTheLastWordsAtOnce` demanded the loss, and is replaced by `aKillDoesNotDropTheLastWords`. Two cases of `UnwantedSearchTest` used a kill to drop a message, and now wait for the drop.

**Cost.** The `Down` of a killed process waits for its open look-ups: a round trip, or up to 3.5 s in a fault. Its names stay taken for so long. Exempting kills lost, because a send by pid survives a kill too.
