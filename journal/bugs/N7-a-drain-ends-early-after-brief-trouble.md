# N7. A drain reports success without moving anything, after a second of trouble

**How it showed.** After a pause or a cut of 1.2 s, `drain()` completed with all 100 processes still on the node.

**Cause.** "No host is answering just now" was taken for "no other node will host it".

**Fix.** A drain ends only when no member offers the kind of any process that is left. The `Market` also remembers for 30 s what a member offered when its stream ended, so a longer cut or a reset does not end the drain either. A host that has been away for longer counts as none.

**Test.** `DrainThroughAHiccupTest`: two brief faults, a cut of 10 s from the only other host, and its death.

**What failed on the way.** Looking only at present offers left the drain to end early once the stream had ended.

**Cost.** If the only other host of a kind has just died, a drain waits up to 30 s for it.
