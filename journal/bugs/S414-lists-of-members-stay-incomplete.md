# S414. After a crash of all nodes and a lost disk, no list of members is complete until `down`

**Found by** the outside checker of the chat, in [both runs](../checking-forwarders-and-detours.md#the-runs) that had this fault: seeds 51307 and 51310.

**How it showed.** All five nodes were killed, and one came back with an empty disk. For the rest of the run, up to 150 s, no list was `complete` on any node, and strangers got `unavailable` in place of `not_in_room`. No post or membership was lost.
It shows with one client and no other fault too. `status` lists no problem, but its warning names the lost start and `down`. Four seconds after that command the list was complete.

**Cause.** [`readAgreed`](../../docs/state.md) is never `byAllHomes` while crashed nodes and listed disks are three together. That is older, documented and safe. But lists of members now rest on it, where they used to become complete by themselves.
By reading, users' notes cannot go meanwhile either, so each user that changes a room keeps running.

**Wrong guess.** That it took three lost disks, as in the first run.

**Why it is open.** Take two histories, each of which ends in a crash of all, after which X comes back on an empty disk.
1. Nothing else happens.
2. Just before the crash, A, B and X acknowledge a write. A and B are rolled back in place to the moment before, and X's old disk still exists.

Every running node has the same disk and gets the same messages in both. So a read that is `byAllHomes` in the first is so in the second, without a write that can still come back.
`FormerMembersTest#andOneWhoseOtherStandInsWereBothRolledBackUnnoticed` and [D51](D51-a-refused-leave-does-not-say-what-it-waits-for.md)'s test forbid that. Only an operator knows that the disk is gone.

| Option | Why not |
| --- | --- |
| Count the empty disk as one of the two that P4 allows to be lost, as `CatchUp` does after a power cut | It is within P4, and a few lines. But it gives that wrong answer, the horizon would then make the last copy stale, and two fault tests would have to go |
| Keep each store's count of commits in memory that outlives the process, which proves that a folder was not rolled back | It helps when processes are killed, but not after a power cut |

**Looked at again.** The first option is the mistake of [D600](D600-four-of-five-go-on-without-the-only-copy.md): a volume that is merely not mounted, or a replaced machine beyond a cut, would count as a lost disk. Two rollbacks beside it would then lose a write within the promise. So only waiting is safe, and `status` gives the whole command. The same holds if three nodes crash and two come back empty.

**Changed.** `status` now lists this as a problem, with the id to give up, where it had only a general warning. The checker's rule was not changed.

**Narrowed.** The second option is built (`MarkInMemory`). A store copies its mark to `/dev/shm` before it confirms a commit, with the start that vouches for it. If the next start finds that the folder has come as far, and the cluster knows the same start as the last, it vouches at once. So `kill -9`, the kernel's killer and a crash of the JVM leave no doubt. A power cut or a new pod still does, which is why this stays open. A snapshot that includes the machine's memory is not noticed, as it is not in a running node. A folder that is deleted after a crash leaves its file until the next node starts on that machine.

**The chat no longer waits.** Its lists can be made again from the users' records. `State.disksInTheWay` names the missing disks once nothing else keeps agreed reads unsure, and every member knows that they are gone. `Backfill` then makes a pass over all lists and records, and notes those disks. From then on lists are read without them. The pass first waits until each list's homes agree, or a write from before the crashes could arrive after its check. A further lost disk needs a further pass.

**Cost.** That pass, with one agreed read for each room, and two further methods in the API. Lists are incomplete until it ends, and afterwards whenever a member is away, since the crashed disks stay in doubt. The pass was not timed on a large cluster. `status` still lists the problem, since the application's other agreed reads have it.

**Test.** `CrashOfAllTest` and `MarkInMemoryTest` cover crashes of processes. `MemberListsTest#listsThatMissingDisksKeepInDoubtAreMadeAgain`, `FormerMembersTest#aSetThatIsMadeAgainIsSureWithoutThatDiskButNotWithoutTheNext` and the case `quorums/lists-stay-incomplete` cover the lists. `FormerMembersTest#aCrashOfAllWithOneLostDiskLeavesAgreedReadsSure` is marked, for data that cannot be made again. `RestartInDoubtTest` checks the problem.
