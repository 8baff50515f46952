# N412. A cut after the wait for last sends makes a signal late

**Found by** the outside checker of the library on real nodes, [once in 1,876 monitors](../checking-forwarders-and-detours.md#the-runs) of seed 51202.

**How it showed.** A process sent by name while two other nodes had very slow links, and ended. It died 3.5 s later, 65 ms after a cut of 2.1 s had begun between it and its watcher. The true reason came after the heal, 5.6 s after the last handler.

**Cause.** P2's 5 s are counted from the last handler, and two waits share them: 3.5 s for [last sends](N11-last-sends-keep-a-process-down.md), and 3 s for a silent stream. Together they can take 6.5 s. Both are older than `6de6b2c3`.

**Fix.** In a cut only the watcher's node can act, so it must know the deadline. A process that has waited half of the 3.5 s tells each node that watches it or is linked to it. That node fires with `NO_CONNECTION` 4.9 s after the last handler, less the time that the notice may have been on its way, unless the true signal has come. An earlier end, or a later watch, is covered by the stream's 3 s. A process whose last sends leave within 1.75 s causes no message and no timer.

**Not chosen.** A wait of under 2 s would drop the goodbyes to a receiver whose node has just died, since its name is free only after 3 s. The notice could carry the true reason, but `NORMAL` tells a watcher that all of the sender's messages have come, and one may still be in the cut.

**Test.** `OrderStoriesTest#theEndOfASenderIsToldWithinFiveSecondsThoughACutFollowsItsWait`. As a known bug it passed over `NO_CONNECTION`, and asked for `NORMAL` during the cut. For the reason above it now asks for `NO_CONNECTION`, by the same deadline, and also checks a link and that neither fires twice. Its control still gets `NORMAL`.
