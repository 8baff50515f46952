# No quorum shrinks by itself

## A late node is no lost disk

**Problem.** [Four of five](four-of-five-after-a-power-cut.md) went on after a power cut, and [lost acknowledged writes](bugs/D600-four-of-five-go-on-without-the-only-copy.md) with only two disks lost. The simulator had met that case, and its scenarios had been changed to excuse it.

**Decision.** A write is on three disks, and two may be lost unnoticed. So after a restart of all, only all five are sure to have it. They wait for the fifth, or for an operator's `down`.

| Option | Why not |
| --- | --- |
| Wait longer | The late node still has the only copy, and the loss is as silent |
| Go on if no disk is known to be old | A rollback by a moment leaves no trace on the four |
| Go on, and merge the fifth when it comes | By then its positions and fencing tokens have been given again |

**Checks.** The scenarios `membership` and `logs` excuse no such run. A third of the seeds of `logs` have power cuts with two disks rolled back by a moment and one node up to 50 s late (`LateNodes`). The model's `power-cut` loses two disks, and catches the old rule as `late-seat-excused`.
