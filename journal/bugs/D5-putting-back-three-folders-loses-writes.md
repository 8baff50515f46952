# D5. The guide called it harmless to put back some folders, and three lose writes

## How it showed
With three folders of five put back from a backup, 46 of 200 writes that were acknowledged after it were gone, and `status` said "All is well".

## Cause
A key whose three homes are all put back has no newer copy anywhere. No protocol can keep such a write, so the instruction was wrong.

## Fix
The guide now says: all folders, or at most two at a time with a wait for `status` in between. It no longer asks for the same view before and after a backup, which a restart always changes.

`status` says what it can know. While it joins, a node compares the start that its folder remembers with the last one that the cluster admitted under its name (`Membership.hasOldFolder`). A copy of a folder that has no mark
of an orderly stop counts as old too. Such a node notes the views in which it had yet to catch up (`RollbackWatch`). If those overlap for all homes of a shard, `status` names the nodes and warns that acknowledged writes may be lost.
Three empty disks give the same warning.

## Test
`PuttingBackSomeFoldersTest`. Its first form only looked for the wrong sentence. It now checks that two and then two more folders lose nothing and give no warning,
and that three at once lose only keys that had no other home, with the warning.

## What failed on the way
Nothing.

## What is left
Writes are still lost if an operator puts back three folders against the guide. The warning is kept in memory, so it ends when one of the homes restarts. There is none if a file system
was rolled back in place to a snapshot of the node's latest start, which looks like a crash, or if no node that remembers the later starts is in reach. It can be a false alarm after a full restore of backups that were taken one stopped node after another, and after a power cut of machines that nothing identifies.

## Cost
One more field in the vitals that nodes exchange for `status`.

**Review.** By reading only. The new test is stricter than the one that it replaces, which a change of the guide alone would have satisfied.
