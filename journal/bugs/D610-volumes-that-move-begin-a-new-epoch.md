# D610. Volumes that move in a crash of all begin a new epoch

**Found by** a model's test of the operator's commands on real nodes, at `3cbd999b`.

**How it showed.** Three nodes were killed, and started on their own folders on other machines. After `confirm`, `status` warned of a loss and subscribers got a `Gap`, although the history was whole.

**Cause.** Without an orderly stop, only the same machine can show that it has the very folder. So all three count as lost, the view records that, and the record begins a new epoch.

**Why it is open.** A moved volume and a snapshot of it look the same. To trust them would let restored snapshots give positions again within one epoch, in silence, which is worse than a needless gap. Only an operator knows which they are, and `confirm` has no way to say so. No fix was built.

A recorded loss now [stops its shard](D5-putting-back-three-folders-loses-writes.md#a-loss-that-is-on-record-stops-its-shard), so this also needs `accept-loss`.

**Test.** `CopiesStoriesTest#soundVolumesThatComeBackOnOtherMachinesKeepTheEpoch` is marked.
