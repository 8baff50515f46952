# D5. The guide called it harmless to put back some folders, and three lose writes

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

## How it showed
With three folders of five put back from a backup, 46 of 200 writes that were acknowledged after it were gone, and `status` said "All is well".

## Cause
A key whose three homes are all put back has no newer copy anywhere. No protocol can keep such a write, so the instruction was wrong.

## Fix
The guide now says: all folders, or at most two at a time with a wait for `status` in between. It no longer asks for the same view before and after a backup, which a restart always changes.

`status` says what it can know. While it joins, a node compares the start that its folder remembers with the last one that the cluster admitted under its name (`Membership.hasOldFolder`). A copy of a folder that has no mark
of an orderly stop counts as old too. Such a node notes the views in which it had yet to catch up (`RollbackWatch`). If those overlap for all homes of a shard, `status` names the nodes and warns that acknowledged writes may be lost.
Three empty disks give the same warning.

A folder that is rolled back in place is noticed by the count that the others have heard of it ([S10](S10-a-disk-that-comes-back-undoes-a-remove.md)). The start before it is then listed as not having handed over, and that list outlives restarts.
While three listed disks count, `readAgreed` does not say `byAllHomes`. It used to, if their nodes were known to have ended.

## Test
`PuttingBackSomeFoldersTest`. Its first form only looked for the wrong sentence. It now checks that two and then two more folders lose nothing and give no warning,
and that three at once lose only keys that had no other home, with the warning.
`FormerMembersTest.threeHomesThatWereRolledBackInPlaceAreNoticedAndLeaveAgreedReadsUnsure` failed without either of the last two changes. Its control has three homes that only crash.

## What failed on the way
Nothing.

## What is left
Writes are still lost if an operator puts back three folders against the guide. That is among the limits in the README.
No fix is possible: the write was on three disks, and now is on none. More copies would only raise the number.
Nor can the loss always be told. If three nodes acknowledge a write beyond a cut, and are rolled back to the moment of that cut, every disk and every message is as if they had crashed at that moment and the write had never been made.
The loss is now [recorded in the view](../the-horizon.md), in place of `RollbackWatch`, and stays until an operator accepts it. `FormerMembersTest.theirLossStaysOnRecordUntilAnOperatorAcceptsIt` demands that, in place of the test that demanded the write.
There is no record of a rollback that goes unnoticed. It can be a false alarm after a full restore of backups that were taken one stopped node after another, and after a power cut of machines that nothing identifies.

## Cost
One more field in the vitals that nodes exchange for `status`. After three disks were lost or put back together, `byAllHomes` is false until `bin/troupe down` has been given the ids that `status` lists. That includes a full restore from snapshots of running nodes.

**Review.** By reading only. The new test is stricter than the one that it replaces, which a change of the guide alone would have satisfied.

## A loss that is on record stops its shard

The proof below covers the loss, but not what came after it: a loss that *was* recorded only gave a warning, while saved entities started from older values and agreed reads returned them.
Until `accept-loss`, seats now answer no promise and no read of such a shard, and agreed reads of it fail at once. The errors, `status` and the gauge `shards_stopped` name the command.

| Question | Chosen | Why |
| --- | --- | --- |
| Do commits stop too? | No | A log that was open before the loss has all that it acknowledged, and its next commit puts its state back on three disks |
| Do plain reads and writes of shared state stop? | No | A plain read never promised to be current, and a write loses nothing more |
| Is it a problem or a warning of `status`? | A warning | The exit code says whether a node may be restarted, and a restart on a newer folder may be the cure |

The false alarm of [D610](D610-volumes-that-move-begin-a-new-epoch.md) now needs an operator, as does most of a restore. A reader learns of the record from its own view, so an agreed read can still succeed in the moment between the homes' hearing of it and its own.

`FormerMembersTest#agreedReadsOfTheirShardFailUntilAnOperatorAcceptsTheLoss` and `SavedStoriesTest#theLossOfThreeSeatsStopsTheirEntitiesUntilItIsAccepted` failed before. The marked test that demanded the write itself is gone: it lost three disks, which is one more than P4 assumes, and that loss is now among the limits.

## Why no fix is possible

1. Every side of a cut with three nodes must take writes. So a write can be acknowledged while only three disks can hear of it.
2. Let those three disks be copied after the cut and before the write, and put back before the cut heals.
3. Every disk and every running node is now as it would be had the three crashed at the moment of the copy, with no write made. Nodes act on nothing else.
4. So no protocol can give the write back. One that warned of a loss here would also have to warn after every crash of three nodes, and so after every power cut, which must need no operator.

`FormerMembersTest#aRollbackOfThreeBeyondACutLooksLikeTheirCrash` runs both stories. Each ends with an empty value that is `byAllHomes`, and with no loss on record.

A fourth copy before the acknowledgement breaks step 1. A fourth copy after it could pass the marked test, which has no cut, but leaves this story as it is. A counter in hardware that no rollback touches would notice the loss, but not undo it. None of these was built.

**Still open.** What is left is a known issue, and `FormerMembersTest#aWriteThatSuchARollbackHasLostIsNotReadAsAbsent` is marked for it.
