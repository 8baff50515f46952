# L3121. The benchmark drops the clients that it sends to a node which is starting

**Found by** the audit of [`two-dead-three-back.json`](../two-dead-and-three-back.md), on starved cores.

**How it showed.** 1,677 deliveries were missed, 321 memberships lacked a session in the end, and watchers saw too few sessions. Every post was stored.

**Cause.** Two nodes refused sign-ins for three seconds, and their clients tried others. A restarted node took every trip from before it was ready for its earlier start's, and ignored it. Those clients were then on no node.

**Fix.** It takes all that was sent since its earlier start was stopped.

**Test.** `TripsTest#aRestartedNodeTakesInAClientThatWasSentBeforeItWasReady`.

**Cost.** None.
