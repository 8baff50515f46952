# D610. Volumes that move in a crash of all begin a new epoch

**Found by** a model's test of the operator's commands on real nodes, at `3cbd999b`.

**How it showed.** Three nodes were killed, and started on their own folders on other machines. After `confirm`, `status` warned of a loss and subscribers got a `Gap`, although the history was whole.

**Cause.** Without an orderly stop, only the same machine can show that it has the very folder. So all three count as lost, the view records that, and the record begins a new epoch.

**Fix.** A moved volume and a snapshot of it look the same. To trust them would let restored snapshots give positions again within one epoch, in silence, which is worse than a needless gap. So an operator says which they are, with `recover --moved`. A start that has not been admitted then shows the same evidence as after an orderly stop, but only if its folder has run the last start and its store has not changed since. It stays in doubt about its last writes, as after any crash.

**Tests.** `CopiesStoriesTest#soundVolumesThatComeBackOnOtherMachinesKeepTheEpoch` was marked. Its operator now gives that word in place of `confirm`, since no node can pass it otherwise. `RecoverTest` has both cases on real nodes.

**Still open.** What is left is a known issue, and `CopiesStoriesTest#soTheyDoThoughNobodySaysThatTheyHaveMoved` is marked for it.

A loss is also reported when three seats are declared down, even if the spread over zones has kept every commit. No seat knows whether a commit was narrow.
