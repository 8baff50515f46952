# N1073. An entity that ends itself in a fault runs again

**Found by** a model's test of the core on real nodes (`verify/cases/core-3`, `stops-in-a-fault`). It is the untraced rest of N751.

**How it showed.** In a cut of three to three, 360 of 1,242 entities that had called `self.stop()` ran again, all from the side without their quorum. So did 4 of 1,352 around a kill.

**Cause.** The ledger and the replicas are told after the end. A cut-off holder's lease lasts 2.5 s more, in which it can tell no quorum. Such a stop is not confirmed, as that of `Kept.stop` is.

**Open.** No fix is possible while entities fail over. The quorum hears the same, nothing, whether the entity has ended or still runs, and in the second case it must start it again after 3 s. So it starts it in both. Holding the `Down` back, or turning it into `NAME_LOST`, would not prevent that run, and would cost the watcher the true reason. Stopping the new run at the heal could end one that has been used since.

**What was tried.** `Failover` was made to start nothing while a member is out of reach. Then none of ten entities that had not ended ran again in a cut of 20 s. The ten that had ended still ran again by the end of the marked test, which was not traced.

**Test.** The marked `StayingStoppedTest#andIfTheirNodeHasJustBeenCutOff`. Its twin, `#butThoseThatHaveNotEndedRunAgainDuringThatCut`, asks for the opposite after the same cut.
