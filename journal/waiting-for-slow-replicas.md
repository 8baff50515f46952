# Waiting for slow replicas

A remove takes away the rows that it has observed. It used to give up on any node that took over 150 ms, so on a slow link an acknowledged
remove could do nothing ([S60](bugs/S60-a-remove-on-a-slow-link-has-no-effect.md)). The question is how many nodes in reach it may do without.

| It leaves out | It misses an add | While one home is silent | While one home's disk hangs |
| --- | --- | --- | --- |
| Any that are slow, as before | whenever the remover is slow | under 0.25 s | acknowledged |
| One slow node, after asking every member | that is unacknowledged, or whose other two disks are lost or beyond a cut | under 0.25 s | acknowledged |
| None | only beyond a cut | up to 3.0 s, until the stream ends | refused, for 20 s |

The times are from the simulator, with five nodes. Both of the last two were built; they differ in [one number](../experiments/slow-replicas/leave-out-one.patch).

**A removal leaves out none.** Its miss undoes what the caller asked for, with no sign. **A `set` leaves out one.** Its miss leaves two values, which readers must expect anyway,
and a kept process's fence takes away its own. An increment takes nothing away, and waits for nobody who is slow. Presence observes nothing.

Removals from the ledger of kept processes leave out one too. A passivation holds its name until that removal has ended, so at first a silent node would have delayed
messages for processes on healthy ones. A start that is missed there only revives a process that then passivates again.

## What it costs the chat

Five real nodes on three cores, with about 100 posts a second and one sick disk, as the clients of the four healthy nodes saw it. Each figure is from one run.

| The sick node's sync | The slowest join or leave, before | Now | Unconfirmed, before | Now |
| --- | --- | --- | --- | --- |
| as usual | 0.07 s | 0.06 s | 0 | 0 of 180 |
| 450 ms | 0.19 s | 1.1 s | 0 | 0 of 165 |
| 3 s | 0.17 s | 5.8 s | 0 | 82 of 323 |

A query waits behind its store's sync, so **one sick disk now stops the leaves whose home it is**, for as long as it is sick. While another home is away a removal asks every member, and then a sick disk anywhere stops it. Posts and sign-ins did not change.
Leaving out one node would avoid that. On a link with a round trip of 0.5 s, 0 of 13 removes were without effect, where 8 of 18 had been.

## What that changed

- The observation had 3 s, just what a stream needs to end. A remove that was made as a home fell silent was therefore at risk of being refused. While it lacks an answer that it needs, it has 4 s.
- A full queue, and too many traces, were answered like a failed disk, with "cannot say". They are now "busy", and are asked again. A failed disk counts like a cut.
- A store that is still opening counts so too. At first its queries waited, so each restart of a large node would have had removes refused.
- `WritesTest#theSilentDeathOfAHomeDelaysNoWriteByMoreThanAQuarterOfASecond` held removes to 250 ms, which this rule cannot meet. Their 250 ms now count from the end of the streams. Adds are held as before.
- In `HalfDoneRemovalsTest` a write is now sent 3 s later, so it was still being sent at the heal, and was no longer half done. The tests wait for its delivery to end.

## Review

A separate model review read the change and ran nothing. It found no wrong answer, and pointed out the sick disk anywhere. It judged the bound on removes in `WritesTest` to be looser by a stream's 3 s,
as the rule forces. With traces withheld, the same 9 of the 13 tests of `HalfDoneRemovalsTest` fail before and after the change; the review did not repeat that.
