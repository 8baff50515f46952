# N412. A cut after the wait for last sends makes a signal late

**Found by** the outside checker of the library on real nodes, [once in 1,876 monitors](../checking-forwarders-and-detours.md#the-runs) of seed 51202.

**How it showed.** A process sent by name while two other nodes had very slow links, and ended. It died 3.5 s later, 65 ms after a cut of 2.1 s had begun between it and its watcher. The true reason came after the heal, 5.6 s after the last handler.

**Cause.** P2's 5 s are counted from the last handler, and two waits share them: 3.5 s for [last sends](N11-last-sends-keep-a-process-down.md), and 3 s for a silent stream. Together they can take 6.5 s. Both are older than `6de6b2c3`.

**Open.** Neither cure was built. A wait of under 2 s would drop the goodbyes to a receiver whose node has just died, since its name is free only after 3 s. A process could tell its watchers when it begins to wait, so that they count from then; that costs a message and a timer for each such watch.

**Test.** `OrderStoriesTest#theEndOfASenderIsToldWithinFiveSecondsThoughACutFollowsItsWait` is expected to fail. Its control passes.
