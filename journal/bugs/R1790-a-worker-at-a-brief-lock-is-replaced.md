# R1790. A worker that waits at a brief lock is replaced

**Found by** the samples of thirty machines, where starved nodes had 20 to 40 runnable carriers on 8 cores.

**Cause.** A thread that loses its core inside a `BriefLock` makes the others nap. The watchdog took each napping worker for blocked, gave it a successor, and gave the next tasks of its kind threads of their own. Those met the same lock. So a lack of cores made more threads, as in [R1000](R1000-a-worker-without-a-core-is-taken-for-stuck.md).

**Fix.** Such a wait counts as one for a core, and is excused for 50 looks.

Three nodes had eight workers on one core each, and only one of them the old rule. In 50 s under load that one replaced 261 workers, 225 of them at a lock. The others replaced 39 and 49. Those seemed to wait in native code, and were not traced.

**Test.** `BriefLockTest#aWorkerThatWaitsForItKeepsItsSlotAsLongAsOneThatWaitsForACore`.
