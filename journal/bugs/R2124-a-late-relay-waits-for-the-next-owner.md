# R2124. A relay that hears late of a zone's silence waits for the next owner

**Found by** the thirteenth run on thirty machines, in which 148,000 signals came 5.25 to 5.7 s after the zone's death. Of those 130,000 were node 14's and 17,000 node 5's.

**Cause.** Each relay decided by itself, when the news of a long silence reached it, whether several nodes were silent. On those nodes the telling outlasted the streams, which end at 3 s, and a stream that has ended is not silent. So the remaining relays took the zone for a single death. They also counted their wait of 1.25 s from when they heard.

**Fix.** It is decided once, at the silence, and the wait counts from there.

**Test.** `DeathAsAMoveTest#alsoIfThatNewsIsHeldUp` and `#theWaitForTheNextOwnerCountsFromTheSilence`, which both failed before. The cause was read from the run's records and the code; no run on thirty machines had the fix when this was written.
