# N81. The end of the stop timeout drops last sends for a receiver in reach

**Found by** a model review of the fix of [N72](N72-last-sends-are-dropped-for-a-receiver-in-reach.md), in the random run that had first shown that bug. It is older than that fix.

**How it showed.** A busy process ended with `UNFINISHED` 33 s after its start, and its last two messages were dropped 1.8 s later. Their receiver was between two runs.
With a stop timeout of 2 s, stop hooks of 4.5 to 6.7 s and a room that was moving too, 40 of 48 goodbyes were lost on three real nodes.

**Cause.** The timer that kills a process 5 s after its stop timeout also dropped the last sends of one that had ended in time.

**Fix.** For such a process the timer now waits until its last sends have had their 3.5 s, and then makes way as N72 does. None of the 48 is now lost.

**Test.** `GoodbyeToAMovingRoomTest#alsoIfTheUserHasUsedUpItsTime`. Both cases failed without the fix.

**What failed on the way.** Nothing.

**Cost.** Such a move or stop takes up to 4 s longer.

**Review.** Another model review read the change and found no fault in it. In a rerun of the case on three real nodes all 192 goodbyes arrived, in order.
