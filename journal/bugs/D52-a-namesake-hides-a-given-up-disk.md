# D52. A namesake that joins with an empty disk hides that a node was given up

**Found by** a model review of the fix of [D50](D50-a-given-up-node-no-longer-counts.md), in the simulator. It is a case that that fix left out.

**How it showed.** Among nine nodes, a zone of three acknowledged an add beyond a cut, and was removed. One of them lost its disk. It was given up with `down`, and started again on an empty folder 250 to 400 ms later, so that one view unlisted the old start and admitted the new one. An agreed read was then `byAllHomes` without the add, which the other two still had. At the 17 other delays from 0 to 1 s it was unsure, as it should be.

**Cause.** `Departures` took a namesake that joins in that view to have the old disk, or to be in doubt itself. But a start on an empty folder whose name is no member's counts as a new node, which vouches for its disk.

**Fix.** A listed node that comes off the list while out of reach leaves a doubt, whoever joins.

**Test.** `GivenUpTest#soDoesOneWhoseNameGoesToAnEmptyDiskInTheSameView`, which failed without the fix. It was not tried on real nodes, and it has had no separate review.

**What failed on the way.** The test had one delay, 100 ms, and a later change moved the ticks so that it no longer gave one view. It now checks the reads at nine delays, that one included, and demands one view of at least one.

**Cost.** A removed node that was not yet excused and joins again with its own disk leaves a doubt too, until a roll call is conclusive. After a crash it was in doubt anyway.
