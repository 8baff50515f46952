# D48. `status` misses a backlog that lies in many shards

**Found by** a model review of the fix of [D44](D44-status-is-well-while-a-home-lags.md), which saw one shard counted of many. It was confirmed in the simulator.

**How it showed.** A home was cut off while 24 of its shards were written. With 2.5 MB in each, it counted 2 as lagging after its first answers, and only one more with each later one. So `down` could call it a current copy of the others.
With one value of 900 KB in each, it counted none in the 11 s that it took to fetch them. `status` would have been well, as in D44.

**Cause.** A shard lagged only once an answer had ended in the middle of it. A full answer says nothing of the shards that it has no room for, and it may end with a shard's last row.

**Fix.** After a full answer, every shard that is wanted from that node lags until that node has supplied all of it.

**Test.** Both tests of `SpreadBacklogTest` were seen to fail without the fix.

**What failed on the way.** Nothing.

**Cost.** The count errs on the safe side: it has also the shards that lack little, while they wait behind a full answer. And `status` exits with 3 whenever repair fills its answers, where it took one shard to fill them before.
A home still knows nothing before a node's first answer, which took 2 s on the slow link of that test.
