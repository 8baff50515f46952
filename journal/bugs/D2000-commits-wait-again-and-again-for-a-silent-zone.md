# D2000. Commits wait again and again for a silent zone

**Found by** the gate's `zone`, whose worst second rose from 1.4 to 3.2 s when [commits began to outlive a zone](../copies-across-zones.md). It was never released.

**How it showed.** After a zone had died silently, commits waited until its streams ended, and not for 500 ms.

**Cause.** A seat has stalled once it has been silent for 500 ms, or for twice the usual time of a round. The first rounds that ended after 500 ms raised that usual time. So the dead seats no longer counted as stalled, and the other rounds waited twice as long, which raised it again.

**Fix.** A seat that has stalled stays so until it answers its oldest request. The usual time counts from when the seat whose answer ends a round was asked.

**Test.** `SteadyStoriesTest#commitsWaitOnlyOnceForAZoneThatFallsSilent`.
