# W2599. A device that has just signed in misses a read mark

**Found by** a model's test of the chat's limits on real nodes.

**How it shows.** A user marks a room right after its other device's `watch_reads` was `done`. With no load and no fault, 35 to 38 of 40 notices are lost, and nothing tells the device to ask again. In a crowd that window is 20 s. The marks themselves are stored. By calculation, notices also come minutes late if all clients mark at the target's size.

**Cause.** `Receipts` tells only the sessions that presence names, and presence follows about 150 ms after the sign-in.

**Why it is open.** No fix has been tried. One is to answer `watch_reads` only once the session is present.

**Test.** `OpenBugsTest#aDeviceThatHasJustSignedInIsToldOfAReadMark` is marked. It runs the case `open/read-notices-are-lost` on real nodes.
