# N75. After a cut, a search that nobody wants any more restarts a stopped process

**Found by** a model review of the core, on real nodes, one of which was cut off.

**How it showed.** On that node a monitor of a kept process's name fired, or a sender by the name or a caller of `reach()` was killed. Another node then stopped the process, and that was confirmed. After the heal it ran again, in 20 of 20 tries of each kind.

**Cause.** A lobby's search ran for its whole 10 s whatever still waited, and that of `reach()` for its minute.

**Fix.** A search asks whether it is still wanted, before each attempt and again before the host starts the process. In a lobby that takes a message whose sender was not killed, or a monitor that has neither fired nor been cancelled. A use that comes later makes the same search wanted again. If it ends unwanted, the lobby drops what is left. A `reach()` is wanted unless its calling process has ended for a reason other than `NORMAL`.

**Test.** `UnwantedSearchTest`. Four of its tests failed without the fix, and the other three show that wanted uses go on.

**What failed on the way.** `ReachingTest` relied on the search of a monitor that had fired to cache the holder. It now makes a new monitor for that.

**Cost.** The result of `reach()` may fail once its caller has died, also for somebody else to whom it was passed. A monitor that expires before a slow start has begun no longer causes that start. A message or `reach()` of a process that ends normally, and the request of a call that has timed out, are still uses.

**Review.** A model review reran the first case on five real nodes: no stopped process ran again, in 60 tries each with a monitor and a killed sender, and 40 with `reach()`. On three nodes a wanted use followed one whose maker was killed, within 4 ms with no fault and within 3 s during a cut. It was a send of a process that lived on or ended, or of a thread, an offer or a `reach()`. All 1,980 messages were handled, as before the fix.
