# N53. A leave beside a stop keeps an unused process down for over 5 s

**Found by** the outside checker on real nodes, once: seed 8508 with only planned events, at `9013eff4`.

**How it showed.** One of six nodes began to leave, and another got SIGTERM 50 ms later, amid TCP resets. A kept process that nobody used stopped on the first, and started elsewhere 5.33 s later. Nothing was lost, and the cores were not saturated.
With such resets the simulator showed it in 2 of 476 runs of that story, with 5.9 s.

**Cause.** The leave changed the name's seats while it had no holder, so the replicas were no longer sure of the process, and its heir read the ledger. That read waited for all homes of the name's last stop. The stopped node was one of them, and a read of it takes 5 s to fail.
So it was in both simulated runs; of the real one we have only the timing. [N38](N38-a-revival-waits-for-a-dead-home.md) had cured that wait only for a member that has been missed for 4 s.
The death of a node beside a leave needs no resets: its processes waited in the same way, after their leases had run out.

**Fix.** If a majority of the replicas remembers the process, the read does not wait for homes that are out of touch. It still needs most homes, which have every confirmed stop. So it decides on the answers that it had 5 s later if those homes stayed away.

**Test.** `LossBesideALeaveTest#roomsThatNobodyUsesRunAgainWithinFiveSeconds`: without the fix, 21 of 60 rooms were late. In the two simulated runs the longest time down is now 0.9 s.

**What failed on the way.** Nothing.

**Cost.** A home that comes back within those 5 s is no longer heard first. A stop that only it has was never confirmed, or has lost a disk, and the review of the process finds it later, unless that is used first.
