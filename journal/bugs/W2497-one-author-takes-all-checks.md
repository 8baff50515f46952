# W2497. One author's slow checks have the others' posts refused

**Found by** two models' tests on real nodes. One author's 1,140 posts, each checked in 9 s, had other authors refused as `unavailable`.

**Cause.** A node's 1,024 open checks went to whoever came first. So did its bytes for waiting posts, and its calls of `mayPost`.

**Fix.** All three are `FairShares`: nobody gets more once it has as much as is still free. A fixed share for each author lost, since it would refuse a backend's burst on an idle node.

**Test.** `LateExportTest`.

**Cost.** One author has 512 open checks on a node at most, and each check takes a lock.
