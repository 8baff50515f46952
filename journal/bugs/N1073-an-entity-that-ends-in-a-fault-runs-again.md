# N1073. An entity that ends itself in a fault runs again

**Found by** a model's test of the core on real nodes (`verify/cases/timers`, `stops-in-a-fault`). It is the untraced rest of N751.

**How it showed.** In a cut of three to three, 360 of 1,242 entities that had called `self.stop()` ran again, all from the side without their quorum. So did 4 of 1,352 around a kill.

**Cause.** The ledger and the replicas are told after the end. A cut-off holder's lease lasts 2.5 s more, in which it can tell no quorum. Such a stop is not confirmed, as that of `Kept.stop` is.

**What cannot be had.** The quorum hears the same, nothing, whether the entity has ended or still runs, so it must start it in both cases. A `Failover` that started nothing while a member was out of reach left ten living entities down for a whole cut.

**Fix.** What was wrong is the signal, which said `NORMAL`. The process now dies and frees its names as before, but its signals and the reply of `stopAndReply` wait (`UnconfirmedEnd`).
They leave once a majority has forgotten the entity and the ledger has acknowledged the removal of every start, also of one that was still being written. A waiting sender releases them too, since that starts the entity anyway.
After 3.5 s from the end, or at a failure, watchers get `NAME_LOST`. That deadline is shared with the outbox's, so P2's 5 s hold. Senders that have cached the name are recalled, since the `Down` would tell them late.

| Option | Why it lost |
| --- | --- |
| Keep the process alive until the end is stored, as for a save | A kill or a successor in that time needs the ledger's start and the replicas' memory put back |
| Write a stop, as `Kept.stop` does | It leaves a row for each id for ever |
| Exempt passivation | `self.stop()` in `onIdle` says `NORMAL` too. `withIdleTimeout` says `SHUTDOWN`, and waits for nothing |

**Test.** `ConfirmedEndsTest` lets a cut, a crash, a crash of all and a close meet 120 ends that lie 1 ms apart. It replaces the marked `StayingStoppedTest#andIfTheirNodeHasJustBeenCutOff`, which asked for the impossible.

**Cost.** Such a `Down` comes one durable write later, and two if the entity ends at its first message. With fewer than three nodes in reach, every such end is signalled as `NAME_LOST`.

**Still open.** What is left is a known issue, and `ConfirmedEndsTest#oneThatEndsJustAfterItsNodeIsCutOffDoesNotRunAgain` is marked for it.

**Why no attempt can pass it.** Take two runs in which the node is cut off at the same moment. In one the entity calls `self.stop()` 100 ms later, and in the other it does not. The larger side gets the same messages in both, and must start the entity in the second. Storing the end before `onStop` changes nothing, since the cut-off node can store nothing. It could tell of the end after the heal, but by then the successor has run, and may have been used. A kind with `withStartOnDemand` is spared, since only a use starts it.
