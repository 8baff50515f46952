# D1165. A job that a long `@Scheduled` run hands over at its end loses the node

**Found by** a model's attempt to break the fix of [D1139](D1139-jobs-that-a-scheduled-method-hands-over.md) on real nodes.

**How it showed.** A run outlasted the executor's limit, and then called an `@Async` method. That job's call failed with `SHUTDOWN`, in 2 of 2 runs.

**Cause.** The executor's second limit ran out while the node waited for the scheduler.

**Fix.** It begins after that wait.

**Test.** `AwaitedJobsTest#soDoesOneThatALongRunHandsOverAtItsEnd` failed without the fix. On real nodes, the case `spring/spring-late-handover-loses-node`.

**Cost.** A stop can take the scheduler's limit and twice the executor's.
