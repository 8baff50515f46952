# D50. A node that was given up no longer counts as a missing disk, so an agreed read is wrongly `byAllHomes`

**Found by** a model review of operations, on real nodes.

**How it showed.** Among nine real nodes, a zone of three acknowledged an add beyond a cut. One of them was killed, and given up with `down`. An agreed read, which had been unsure, was then `byAllHomes` without the add. The other two still had it, and brought it back at the heal.
A further `down` no longer warned that such writes may be lost either.

**Cause.** A roll call counts the members that are away, the listed nodes and the disks in doubt. A node that was given up is none of those, so only two nodes counted, which are too few to have a write alone.

**Fix.** Each member that sees a node given up inherits a doubt under its name, as from a node that goes while in doubt ([L11](L11-a-drain-ends-the-doubt-about-a-disk.md)). It lasts until a conclusive roll call has found no holder, which in a calm cluster takes a second. `down` warns of it as of any disk in doubt.
A view does not say why a node has gone. So `Departures` takes each one for given up, unless it was leaving or listed and was in reach within the last second, or was excused.

**Test.** `GivenUpTest`, for a member, a listed node and two listed nodes, and `RestartInDoubtTest#theRiskOfDownCountsADiskThatWasGivenUpBefore` for the warning. All four failed without the fix.
The story above was run once on nine processes without the fix, and once with it. With it, the read stayed unsure until the heal.

**What failed on the way.** Nothing.

**Cost.** While given-up nodes and those that are away are three together, agreed reads are not `byAllHomes` and drains are refused, until the latter are back or given up too. A member that was out of reach while another left has that doubt as well.
Once all three disks of a write have been given up, reads are `byAllHomes` without it, and `status` does not recall the loss. `down` warns of that before it asks.

**Review.** Two cases that the fix left out gave a wrong `byAllHomes` in the simulator. [D52](D52-a-namesake-hides-a-given-up-disk.md), where a namesake joins as the node is given up, is fixed. [D53](D53-a-node-that-is-given-up-at-once-is-not-doubted.md), where the node dies in its handover and is given up within a second, is open. Nothing was run on real nodes.
