# W853. A node that is behind does work that can wait

**Found by** the trace of [W708](W708-a-signal-comes-after-more-than-five-seconds.md).

**How it showed.** On a busy machine, `BenchTest#everyKindOfEventMayOverlap` also failed because members never got into the hot room, or because a subscriber saw a write over 3 s after the heal. Each step of a join waited up to 2 s in its node's queue, and a join has 3 s.

**Cause.** The nodes' cores are saturated, and two kinds of work grew with that.
- Each sign-in searched for unseen memberships at once, and each user compared its notes with its homes. In one run these were 6,500 agreed reads, which asked a home 32,000 times, since such a read asks again for as long as a home is slow.
- On a single core, a busy worker mostly waits for the core, and so seems stuck. The watchdog then looked every millisecond, which took 6% of that core.

**Fix.** A node that sheds load, or whose timers keep ringing late, puts off for up to about 20 s the searches that no room waits for, and the reviews that only tidy up.
On a single core, the watchdog hurries only after it has found a blocked task.

**Test.** `LateRoomsTest#anOverloadedNodeSearchesForUnseenMembershipsOnlyOnceARoomWaits`. The reviews and the watchdog have only the benchmark's test.

**Cost.** In overload, a client hears later of a stay that began and ended while it was away. On a single core, a handler that computes for long loses its slot after 40 ms instead of 10.
