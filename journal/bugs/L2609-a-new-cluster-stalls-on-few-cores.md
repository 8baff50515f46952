# L2609. A new cluster on few cores makes no progress at first

**Found by** `bin/verify faults` and the gate.

**How it shows.** Nodes say that they are ready, and then no name is granted and no post accepted for 8 to 15 s. Twice the cluster was never whole. Seeds 1954, 1955, 310507, 63104, 63105 and 60417 showed it. The first seconds of a load also fail posts.

**Cause.** It is traced in part. Seed 1954 showed it twice on three cores, with five nodes. In a profile of the second run the nodes and clients took 25 to 28 of each 30 core-seconds throughout, so no wait left cores idle. In the first ten seconds of load, 5.6 of 27 went to loading and linking classes and 3.1 to the compiler, and the load began before the nodes were ready. The rest was flat. In the first run the cluster was never whole since 54 shards still had hints to hand over, as in [S413](S413-hints-never-end-under-load.md).

With five chat servers on one core, nine of ten first joins timed out. None did where each server had taken one join and one post before. That was one run of each. So readiness comes before the code of a join has ever run. Why the next ten joins failed too, in the first run only, was not traced.

**Why it is open.** No fix has been tried. A node could report itself ready only once a claim, a save and a write of its own have worked.

**Test.** `OpenBugsTest#aNewClusterOnOneCoreTakesItsFirstJoins` is marked. `Talker` still hides the bug in other tests, by repeating an unconfirmed join.
