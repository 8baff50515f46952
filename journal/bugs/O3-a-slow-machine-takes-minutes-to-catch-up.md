# O3. On a slow machine, a node that restarts or joins takes minutes to catch up

**Found by** the outside checker, at `fd9fed19`.

**How it showed.** On starved real nodes, one had 367 shards to catch up on 85 s after its restart.

**Fix.** By reading this is [S4](S4-a-slow-node-never-catches-up.md), which has the cause, the fix, the test and the cost. The runs on real nodes that showed it were not repeated with the fix.
