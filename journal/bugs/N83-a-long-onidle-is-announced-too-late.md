# N83. A dead sender's node hears of a long `onIdle` too late

**Found by** a model review of the fixes of [N72](N72-last-sends-are-dropped-for-a-receiver-in-reach.md) and [N73](N73-a-long-onidle-drops-messages.md), on three real nodes with no fault.

**How it showed.** A user took 7 s to stop in a move while its room spent 12 s in `onIdle`. 2 of 40 goodbyes were lost. Before those fixes 4 of 4 were.

**Cause.** Last sends have 3.5 s to earn a reprieve, and `onIdle` earned its first one after 3.5 s too, so the two raced.

**Fix.** `Vigil` grants a reprieve in doubt, which lasts 1 s, from 2.5 s on. None of the 40 is now lost.

**Test.** `GoodbyeToAMovingRoomTest#alsoIfTheRoomIsInALongOnIdle`. One of its five phases failed without the fix.

**What failed on the way.** Nothing.

**Cost.** A message can wait 1 s longer for a passivation that a fault has delayed.

**Review.** Another model review read the change and found no fault in it, but did not run it.
