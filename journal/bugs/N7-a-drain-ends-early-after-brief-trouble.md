# N7. A drain reports success without moving anything, after a second of trouble

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** After a pause or a cut of 1.2 s, `drain()` completed with all 100 processes still on the node.

**Cause.** "No host is answering just now" was taken for "no other node will host it".

**Fix.** A drain ends only when no member offers the kind of any process that is left. The `HostSelector` also remembers for 30 s what a member offered when its stream ended, so a longer cut or a reset does not end the drain either. If processes are then left for lack of a host that is still a member, the drain fails, and names the kind and the hosts.

**Test.** `DrainThroughAHiccupTest`: two brief faults, a cut of 10 s from the only other host, its death, and a cut of a minute.

**What failed on the way.** Looking only at present offers left the drain to end early once the stream had ended.

**Cost.** If the only other host of a kind has just died, a drain waits up to 30 s for it. Until it is back or removed, the drain fails, and so does `leave()`.

**Review.** At first a host that had been away for over 30 s counted as none, so the drain still reported success with its processes left behind. `#aDrainFailsIfTheOnlyHeirHasLongBeenCutOff` showed that, and the drain now fails. `#butNotForEverIfTheOnlyHeirIsDead` demanded success, and now demands that failure within the same time.
