# S4. A node with a slow disk never catches up while the others go on writing

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** Nine simulated nodes took 500 writes a second, and one with 100 ms for a sync was restarted. After a minute 110 of its shards were still behind.

**Cause.** Under load every home has something new at each round of offers. Those pulls came first, took only the shards of their own pass, and counted against the three pulls that may fill shards. So the hints, which catching up needs from every member, were never pulled. And a census was repeated only when its node had nothing left to offer, which was never.

**Fix.** `AntiEntropyClient` now lets every pass add shards to a node's next pull, and asks for the oldest first. Only pulls that fill a shard count against the three, and what catching up still awaits from a node goes ahead of what it has had already. A node that has had something to offer for 4 s gets a pull for its oldest shards whatever else waits, so no preference can starve it; that also holds for the hints of a node that leaves. A census may be repeated after each pull.

**Test.** `ComingBackTest#aNodeWithASlowDiskCatchesUpWhileTheOthersGoOnWriting`, and the same with 30 nodes and 250 ms.

**What failed on the way.** Adding hints to the pulls from homes passes the first test but not the second. It leaves out the members that are home to none of the node's shards, which are most of a large cluster.

**Cost.** A pull out of turn may fetch what another is bringing: at most one answer, about 2 MB, from each node every 4 s. Not measured.

**Review.** By reading: a shard leaves the list of what is wanted only when it has been supplied, and is confirmed only with the hash of a complete supply, so the new order can delay a difference but not miss it. The original test has its workload and limits. Nothing was found.
