# C3. One node of another cluster can make healthy nodes exit as "replaced"

**Found by** the search for bugs at `fd9fed19`, in the cluster and its codec.

**How it showed.** Two clusters had one name and like names of nodes, and the address of a stopped member went to a node of the other. Healthy members exited within 30 ms of each other.

**Cause.** A refusal carries the number of a view with the receiver's namesake. That was compared with the receiver's own number, although it could be from another history.

**Fix.** The hello carries the id that the cluster drew at its founding, or 0 while the node is bound to none. Two nodes that are bound to different clusters get no stream, a node that becomes bound ends such streams, and a refusal's number is believed only if the ids are equal.

**Test.** `NeighbouringClustersTest` on real nodes is a race. `OtherClustersTest` is not.

**What failed on the way.** Nothing.

**What is left.** A node with an empty disk belongs to no cluster yet. If nodes of both reach it, it may join either.

**Cost.** The hello is eight bytes longer.

**Review.** By reading only, nothing was found. The original test is unchanged.
