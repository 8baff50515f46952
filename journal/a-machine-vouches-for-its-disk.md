# A machine vouches for its disk

**Problem.** A restarted node counted as a lost disk until it had caught up from three others. So one restart beside two dead nodes stopped the cluster until an operator acted ([D1300](bugs/D1300-a-restart-beside-two-dead-nodes-waits.md)), in three places: the view had no leader, the logs no quorum, and some shards of shared state no home that had caught up.

**Decision.** A start that can prove that its folder is as the last one left it counts as that start after a pause. The proof lies in the machine's shared memory (`Marks`), which outlives a process and is in no snapshot. Without it, all waits as before.

| Part | What the marks have | What the next start may do |
| --- | --- | --- |
| Membership (`WitnessedDisk`) | Hashes of the saved view and ballot, and the starts that have had them without a break | Begin an epoch with two voters that still run (`SureVoters`) |
| Logs (`StoreWitness`) | The journal's identity and end, set before each answer, and the shards in which it voted | Vote in the seats that its name has had ever since. It still merges before it is ready |
| Shared state (`StoreWitness`) | The same for its store, and the shards that it had caught up on | Count itself as the home that has caught up. It still absorbs all members in reach |

The stores' marks count only if the view has admitted this start in the very place of the one that they name. So a copy of the folder that ran elsewhere in between voids them.

## Membership cannot ask the view

It is the view that is in question, and the old machine cannot tell whether a copy has run. Four rules close what we found by reasoning. All need wire version 10, so an upgraded cluster has this only after `finalize`.

| The rival history | The rule |
| --- | --- |
| Several folders were moved, and their old machines start again | A majority has one such start at most, and only among five voters |
| A copy elsewhere has saved a view with the two silent voters, which `Voting` counts | It counts only if three running voters know of that view |
| Two voters were replaced while they ran, and a third was moved | A restart of all with two doubted voters and a third on another folder waits for `confirm` |
| A failed restart has left a proposal with other voters on some disks | Most voters do only for a base that is released, committed, or a seal among the same names |

## The options

| Option | Why not |
| --- | --- |
| The mark of an orderly stop | Stop, snapshot, run with two others, stop and roll back: the two that were cut off meanwhile believe the mark |
| Witnesses among the peers | Two of them can vouch for each of two successors |
| Keep Raft's vote in shared memory | Raft keeps nothing so that a voter is one start. A new epoch needs no change to it |

## The cost

Four files of 1 kB in `/dev/shm` for each data folder, which stay until it is deleted and another node starts there. One store to memory for each sync. A restart of all in which two voters come back elsewhere without an orderly stop, and a third has moved, needs `confirm`; that took three such voters before.

**It does not help** after a reboot, in a new pod, or if two of three survivors restart at once. A snapshot that includes the machine's memory is not noticed, as it is not in a running node.

## The checks

`OwnDiskStoriesTest` has restarts of each survivor, three kinds of snapshot, damage and a power cut. `SureVotersTest` has the first, third and fourth rule. The simulator's machines keep their marks through a kill, so every scenario meets this. `log.pml` has the cases `own-disks` and `own-disk-and-a-swap`, which hold in 5.8 and 27 million states, and catches `any-disk-proven`. `VotersModelTest` searches membership's rules, and [found three holes](bugs/C3120-replaced-voters-can-begin-a-second-history.md). On real nodes, `quorums/restart-beside-two-dead` and `quorums/rollback-beside-two-silent` pass.

**Under load it was run once, and that run failed its audit.** Of nine small nodes on eight cores two died for good, two more were killed and started 15 s later, and a fifth was restarted. All came back with no operator, and nothing was lost, missed or repeated. Posts waited up to 21 s, and 3,683 failed. The audit found names lost and timeouts that no event explains, whose examples date from the set-up on full cores ([L2609](bugs/L2609-a-new-cluster-stalls-on-few-cores.md)), 29 such retries, and presence over 3 s late 32 times. None of those was traced.
