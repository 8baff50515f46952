# D2584. A power cut makes a sound store look rolled back

**Found by** a model's reading of the store against Linux's guarantees.

**How it shows.** After a power cut, three nodes of five count as lost. No room takes posts until `recover`, and clients get a lost gap, although all posts are there. The case forces the order of the write-backs. It is rare on one file system.

**Cause.** Neither of the journal's two marks is synced, so the outer can reach the disk before the inner.

**Why it is open.** No fix has been tried. One is to write to the outer mark only what the inner has synced.

**Test.** `OpenBugsTest#aPowerCutSetsNoSoundStoreAside` is marked. It runs the case `open/power-cut-with-marks` on real nodes.
