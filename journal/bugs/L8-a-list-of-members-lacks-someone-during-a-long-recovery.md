# L8. A list of members lacks someone during a long recovery

**Not fixed, and not traced.**

**How it showed.** At `b6d330cc`, both runs of `zone-loss` failed with "A list of members lacks someone", 11 and 22 times. The examples came 15 s after the kill, in recoveries that took 18.6 and 19.8 s.
The records of two runs at `fd9fed19` do not name it, so the fixes may have brought it.

**Cause.** Unknown. The audit demands whole lists from 10 s after a fault. It may be [L3](L3-a-recovery-takes-longer-than-ten-seconds.md) again, if the missing users had not yet been started again, or a hole in the fix of [T15](T15-a-complete-list-lacks-a-slow-node.md).

**Fix.** None was tried.

**Test.** None but `bin/tidewire bench workloads/zone-loss.json`, with 3 cores a node.
