# R1000. A worker that waits for a core is taken for stuck

**Found by** a profile of the nodes of `FaultRunTest`, which failed now and then on saturated cores.

**How it showed.** Five nodes on six cores had 14 carrier threads each for their two workers. Their watchdogs used 0.43 cores, as much as the threads of the names. `3cbd999b` had as many carriers, and its watchdogs as large a share.

**Cause.** A lack of cores made work of two kinds.
- The watchdog counted looks, whether or not the worker had run between them. So it hurried all the time, and replaced workers that only waited for a core.
- While there were signs of a crowd, it listed all threads whenever it knew another number of carriers than the pool has. The pool's timer has a carrier's name, so that was every 5 ms.

**Fix.** A look counts only if the worker's carrier has used CPU since the last, unless more handlers are on threads of their own than there are cores. For 50 looks after a worker has lacked a core, the watchdog hurries only for a blocked task, and asks the kernel about native waits at every fourth look. Threads are listed when the pool's size changes, or a carrier is unknown.

The watchdogs then used 0.25 cores, and a node had 12 carriers.

**Test.** `SlotWatchTest#aWorkerThatWaitsForACoreIsNotStuck`. The listing has no test; it has gone from the profile.

**Cost.** On a node that is short of cores, or has only one, the first handler that waits in native code loses its slot after up to 16 ms instead of 4.
