# N38. A process that was started during a cut waits for the dead node's copy of the ledger

**Found by** a model review of the fix of [N34](N34-a-process-started-during-a-cut-stays-down.md), on real nodes.

**How it showed.** 50 processes were started during a cut, their node was killed, and the cut healed. 26 ran again after about 5 s, and 24 after about 10 s.

**Cause.** The read of a name's last stop waits for all its homes. The dead node was one of them, and a read of it takes 5 s to fail.

**Fix.** While the ledger is believed without one member (`ClusterStability.dispensable`), that read does not wait for that member. It still needs most homes, and waits for all others. So it decides on the same answers as it did 5 s later.

**Test.** `StartedDuringACutTest#theyDoNotWaitForTheDeadNodesCopyOfTheLedger`, which failed without the fix. In the review's run on real nodes all 50 now ran again within 5.4 s (one run).

**What failed on the way.** Nothing.

**Cost.** None that is known.
