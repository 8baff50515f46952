# C3156. In a cut, the network's thread stands still while it starts threads for DNS

**Found by** a model's reading of the logs of [a run on 120 machines](../120-machines-again.md#eight-cores).

**How it showed.** Six of the run's 68 stalls of a network's thread, of half a second each, were in `Thread.start`.

**Cause.** Each dial of a host's name started a thread, and that waits until the new one has had a core. A node that is cut off from 96 others dials each five times a second.

**Fix.** The look-ups share a pool, whose threads another thread starts.

**Test.** `HostResolverTest` counted 100 threads that the caller had started. It has not met 120 machines.

**Cost.** One more change of thread for a dial.
