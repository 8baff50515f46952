# W708. A signal comes after more than five seconds

**Open.**

**Found by** `BenchTest#everyKindOfEventMayOverlap`, in one of two runs on 8 cores. It asks for 10, and a build ran beside it.

**How it showed.** The audit counted 65 late signals. The one that it printed was a `TIMEOUT`, 5.07 s after a one-way cut had been due to begin.

It showed again in one of two whole runs of the suite, with four late signals, of which the printed one was a `TIMEOUT` too.

**Cause.** Not traced. By reading, a withheld post's signal can be late in two ways. `KnownRooms` counts its 4 s from the withholding, however old the post is by then. And if the list comes late and lacks the room, `Remainders` waits 2 s more.

**Fix and test.** None.
