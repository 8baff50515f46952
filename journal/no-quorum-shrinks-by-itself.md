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

## Three disks until an operator scales down

**Problem.** A minute after one of five nodes had died, groups had three seats, and [two disks acknowledged a post](bugs/D601-five-nodes-fall-to-two-disks-by-themselves.md).

**Decision.** The view has `needThreeDisks` from when all groups have five seats. Only the end of a drain that leaves fewer than five members takes that back, or a `down` that leaves fewer than three. While it holds:

- Every promise, read and commit of a log needs three seats. Openings do too, or a loaded value could be lost with two disks.
- Four nodes keep four seats, so a second death stops nothing.
- A seat of five or fewer is *dismissed* one step before it is dropped. No commit counts it from then on, and the homes merge. Otherwise a commit on it and two others would be left on two.

| Option | Why not |
| --- | --- |
| Keep the dead node's seats until another node takes them | It needs no new state. But the node would never be removed, so the horizon would stand still and `status` never be well |
| Three seats among four nodes, all of which must store | A second death would stop three quarters of the rooms for a minute |
| Let `down` scale down | It is how a dead machine is given up after a power cut, and says nothing of the wanted size |
| Keep the mark in each group | A group cannot tell whether a drain began before or after another node was lost |
