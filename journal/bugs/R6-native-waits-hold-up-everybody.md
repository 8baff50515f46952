# R6. Handlers that block in native code hold up everybody

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

**How it showed.** Behind 2,000 handlers in a native sleep, a call to an idle process took 75 s.

**Cause.** Such a handler keeps its carrier but uses no CPU. So the carrier was never called busy and replaced, and carriers were added only every 100 ticks or more.

**Fix.** When threads wait and every carrier is taken, a carrier that the kernel shows asleep counts as *held*. It is replaced at once, like a busy one, but is not confined and makes no crowd.
Brief native waits had the fault of [R5](R5-brief-waits-hold-up-everybody.md) too. So the watchdog asks the kernel about a worker that has got through ten tasks or fewer in a tick, and takes it for blocked if it sleeps.

**Test.** `BlockingCrowdsTest#besideACrowdThatBlocksInNativeCode` and `#besideACrowdThatBlocksBrieflyInNativeCode`.

**What failed on the way.** Nothing.

**Cost.** A worker notes its carrier's id every 50 µs, and the watchdog reads a small file each tick for each worker with long turns. Not measured apart from R1.
Each held handler takes a thread of the operating system, up to 4,096 at once and more slowly beyond. Native waits under 10 ms are found only on Linux with native access.

**Review.** By reading only. The id of a worker's carrier can be stale, which at worst detaches a healthy worker.
