# Two dead, and three back

**The question.** Does a loaded cluster come back with no operator if its nodes restart beside two dead ones ([D1300](bugs/D1300-a-restart-beside-two-dead-nodes-waits.md))? In [`two-dead-three-back.json`](../workloads/two-dead-three-back.json) two of nine nodes die for good at second 5. Two more are killed at second 20 and start again, and a fifth is restarted from second 42.

All runs had eight cores for the nine nodes, where fault workloads are meant to have four each. In none was a stored post lost or repeated, and none needed an operator. **But the workload fails its audit,** on the last two counts below.

| The audit counted | Trace | What changed |
| --- | --- | --- |
| Lost names, streams and timeouts during the set-up; presence up to 8 s late during the drain | The cores were full throughout, a third of them with the optimising compiler. Each JVM had sized its workers, compilers and collector for all eight | The runs have `-J-XX:ActiveProcessorCount=2`. The set-up then took 43 s for 73, and these did not come again. The product was not changed |
| Missed posts and sessions | The benchmark lost clients ([L3121](bugs/L3121-the-benchmark-drops-clients-of-a-starting-node.md)) | That is mended |
| Retried posts in rooms on healthy nodes | After the two silent deaths, 15% of such posts took 2.3 to 3.8 s, and the rest under 0.75. By reading, two of their rooms' seats had died, and the other three were in too few zones. Such a commit [waits 3 s](bugs/D2664-a-short-pause-makes-commits-narrow.md), in case the two have only paused | Nothing. A shorter wait would risk posts, and the audit knows only a room's own node |
| Presence over 3 s late while four nodes were down | It was counted within a second of the return of the two. By reading, all three homes of those users were down | Nothing. The audit excuses that only in a cluster with under three nodes left |

## With a looser audit

[A patch](../experiments/replicas-in-the-audit/excuses.patch) excuses both counts for just those rooms and users. It was written after the failures and is looser, so it is not applied. Two fresh seeds ran with it.

| Seed | The patched audit |
| --- | --- |
| 28097 | Passed |
| 11423 | Failed: five new sessions were counted 3.0 to 3.5 s after the audit's allowance for the restart |

In the failed run all homes of those users had been down. The two restarted nodes were admitted 5 and 6.5 s after their start, and ready after 14 and 17. They served those users 7 s after their admission, before they were ready. By reading, that is the time that a cold home on full cores takes to absorb what the stand-ins hold, which it must before it answers ([O4](bugs/O4-deadlines-are-missed-on-saturated-cores.md)). No run has had cores of its own for each node.

**A wrong guess** was that the retried rooms had been passivated and started again on the doomed nodes. Rooms are kept for 15 minutes, and most of these had no member there.
