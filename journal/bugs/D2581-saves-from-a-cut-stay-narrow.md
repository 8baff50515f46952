# D2581. Saves from a short cut stay in too few zones

**Found by** a model's test of the store on real nodes.

**How it shows.** A zone is cut off for a few seconds. 40 s after it is back, `status` is well. Another zone and one more node then lose their disks, and all 60 saves from the cut are gone.

**Cause.** Spares hand back only heads that have records. A save stays where it is until the next one, a restart or the hourly sweep.

**Why it is open.** No fix has been tried. One is to hand back every head that a spare stores, and to count those in `status`.

**Test.** `OpenBugsTest#soDoesASaveFromAShortCutLongAfterIt` is marked. It runs the case `open/saves-stay-narrow` on real nodes.
