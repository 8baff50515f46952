# W851. After a pause or a cut, a node's whole recovery runs as live work

**Found by** the trace of [W708](W708-a-signal-comes-after-more-than-five-seconds.md).

**How it showed.** On a node that had been paused, 8,037 of 9,627 heads and 4,181 of 4,353 pages reached their sessions as live work, in the queue of posts and timers.

**Cause.** Forwarders are told of a heal as recovery. But their leases return a moment later, so they tried again by a timer, and timers are live. All that followed had that class.

**Fix.** A check is recovery if it has waited for its lease, or if the lease does not cover the last one.

**Test.** `LateRoomsTest#aCheckThatHasWaitedForItsLeaseGivesWayToLiveWork`.

**Cost.** Those checks give way to posts.
