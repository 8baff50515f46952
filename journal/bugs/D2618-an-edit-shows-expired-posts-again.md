# D2618. An edit shows posts again that were beyond their room's size

**Found by** a model's attempt to break the fixes of retention, on real nodes.

**How it shows.** A room of 400 kB is over its size, and its history begins at post 69. The newest post is edited, and history then begins at post 54. By reading, a sixteenth of the size can come back. No deleted or erased text does. 0.1.0 did not do this. Also, just after a lowered age has its 204, a young room still shows its posts without keys for a few seconds.

**Cause.** `Cutoff` stops hiding by size once a topic has an amendment, since the head's count of bytes is then too high. The pruner deletes only later. For the age, the likely cause is how `HiddenBlocks` treats a log's first block.

**Why it is open.** No fix has been tried. The first amendment could commit what was hidden as a floor.

**Test.** `OpenBugsTest#anEditShowsNoExpiredPostAgain` is marked. It runs the case `open/hidden-posts-return` on real nodes.
