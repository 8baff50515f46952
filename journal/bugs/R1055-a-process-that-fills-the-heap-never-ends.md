# R1055. A process that fills the heap never ends

**Found by** the suite. N762's last fix caused it, and no release had it.

**How it showed.** The process's monitors did not fire, and the heap stayed full, in 28 of 28 runs.

**Cause.** By reading, the stop compared its reason with `Reason.NORMAL` before it let go of the behaviour. That can initialise a class, which takes memory.

**Fix.** It first asks whether the node is closing, which takes none.

**Test.** `FullHeapTest` failed without the fix.

**Cost.** None.
