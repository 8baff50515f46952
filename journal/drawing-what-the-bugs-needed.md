# Drawing what the bugs needed

`bin/verify faults` found hardly any of the bugs that others found by reading. Its messages were small and plain, its stop hooks quick, and its disks either fine or full.
It now [draws more](../docs/promises.md#the-faults). `--mild` draws what it did before, and the tests and the older planted bugs use that.

**Slow and hung disks** need no hook in the node and no tool. The node's JVM asks Linux, through seccomp, to report each `fsync`, and lets it through late.

| bug | planted as | on real nodes |
| --- | --- | --- |
| C1 | `overtaken-by-a-recall` | caught: 12 parcels were lost with no fault near |
| N2 | `bystander-waits-for-last-words` | caught: 4 false reasons |
| S3 | `fence-takes-anothers-add` | caught: an acknowledged add was missing from 1,790 reads. The same run without it passed |
| S2 | `restarted-without-handover` | caught: 2 replaced nodes ran on. No write is lost there, since at most two nodes are replaced |
| L1 | `agreed-without-stand-ins` | **missed** in two cuts of the homes, with 1,392 agreed reads. We take it that repair was quicker than a read of the right key. Only the simulator is known to catch it |

Each was run once, on three cores of a busy machine and with `--slowdown 16`. Without a planted bug, runs of slow and hung disks, of `HOMES_CUT` with `RESTARTED_NAMESAKE`, and of even cuts passed.
No run has yet mixed the new faults with all the old ones.

**The worse runs.** Six nodes on those three cores never became whole at a half or a third of the load: they lacked cores for 99% of their time, and always had hints to hand over. A mild run at a third was not whole either when it was stopped after 45 s.
At a sixteenth, the run that missed L1 failed `Progress`, because three clients heard nothing of one of their rooms. They take a step every 8 s at that load, and had never posted to it or been live in it, so we take it that they had yet to join.
