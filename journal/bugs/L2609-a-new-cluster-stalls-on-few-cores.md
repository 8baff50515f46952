# L2609. A new cluster on few cores makes no progress at first

**Found by** `bin/verify faults` and the gate.

**How it shows.** Nodes say that they are ready, and then no name is granted and no post accepted for 8 to 15 s. Twice the cluster was never whole. Seeds 1954, 1955, 310507, 63104, 63105 and 60417 showed it. The first seconds of a load also fail posts.

**Cause.** It is traced in part. Seed 1954 showed it twice on three cores, with five nodes. In a profile of the second run the nodes and clients took 25 to 28 of each 30 core-seconds throughout, so no wait left cores idle. In the first ten seconds of load, 5.6 of 27 went to loading and linking classes and 3.1 to the compiler, and the load began before the nodes were ready. The rest was flat. In the first run the cluster was never whole since 54 shards still had hints to hand over, as in [S413](S413-hints-never-end-under-load.md).

With five chat servers on one core, nine of ten first joins timed out. None did where each server had taken one join and one post before. That was one run of each. So readiness comes before the code of a join has ever run. Why the next ten joins failed too, in the first run only, was not traced.

A later trace of that case counted classes and CPU. A node had loaded about 11,500 classes when it was ready, and its first joins loaded 2,700 more. They took 5.6 s of CPU on each node, and the next ten 1 s. An idle cold node takes 0.14 cores besides, so five leave a third of one core. No thread waited for anything but a core. A join has 3 s for each try, and passes several cold nodes.

**Fix.** A new chat server makes a join of its own, under a name that no client can use (`Rehearsal`). Until that has worked, or 30 s have passed, `/ready` says no and `serve` prints no address. A node that comes back makes none, nor does one beside an absent member, so no recovery waits for it.

**Test.** `RehearsalTest`. `Talker` no longer repeats a join. It asks `/ready` first, as a proxy does.

**Cost.** A new node is ready later by one cold join. The cluster keeps one record, one list and one empty room for each node's name.

**Still open.** On one core the case had failed 7 and 10 of its first ten users. It now failed 0, 0, 1 and 5 in four runs, so `OpenBugsTest#aNewClusterOnOneCoreTakesItsFirstJoins` stays marked. A node still loaded 1,160 classes for them: the JSON library's, a post's, and a clerk's where no rehearsal had run one. The idle nodes' cost is flat: heartbeats in code that is not compiled yet.

Without its retry, `ServersHeapTest` has once had its first join unconfirmed, on a machine with seven runnable threads for each core.

Four joins for each node and a first use of the JSON library were tried. All ten users then failed, three times, but other tests ran beside those. It showed no gain, and was not kept. A post of the node's own would have to be hidden from every hook.

**What it does not change.** `Node.isReady` knows nothing of an application's code, which the AOT cache warms. The fault runs begin their whole load before their nodes are ready, and on three cores those are then starved.

| Option | Why not |
| --- | --- |
| Rehearse on a private node in the same JVM | It leaves nothing in the cluster, but costs a second node's start, and warms no path between nodes |
| Load a list of classes | The list would go stale, and lambdas are linked only where they run |
