# N1130. The simulator's judge does not see a kill as an end

**Found by** CI, in seed 155 of the simulator's `stranded`.

**How it showed.** "A monitor fired `NO_CONNECTION` without a fault", between two nodes that were in touch.

**Cause.** The signal was true. A process was killed at 65.14 s while it looked up an entity. The node that it had asked to start the entity was cut off from the name's other replicas, and did not answer. At 68.64 s the outbox dropped four messages for that name, and signalled the loss to the holder, which watched the sender. The drop is [N831](N831-last-sends-are-dropped-after-a-slow-look-up.md), which is open. P1 demands the signal.

The judge takes such a drop as a cause 3.4 s after its sender has ended. But it knew an end only by the stop hook, which a kill does not run. Before [N750](N750-a-stopped-worker-loses-its-sends.md), a killed process had no such wait.

**A wrong guess.** The timer of the warning of an end was suspected first. It has a bug, [N1131](N1131-the-deadline-of-an-end-hits-a-later-watch.md), but not this one.

**Fix.** The judge counts a killed process's 3.4 s from the first look that finds it dead, which is never before the kill. The message must still be one by name for this very watcher, and must not have arrived. The seed, the workload and the limits are unchanged.

A separate model agreed that the old judge was wrong, but found the first replacement less strict: it let such a drop pass in calm. As it proposed, a fault must now excuse the drop too.

**Test.** `DeliveryCheckTest#aKilledSendersMessageIsACauseOnlyOnceItsWaitIsOverAndInAFault`, and the seed.

**Cost.** None.
