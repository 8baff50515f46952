# C5. A stray twin of the leader keeps a restarted node out for good

**Found by** the search for bugs at `fd9fed19`, in the cluster and its codec.

**How it showed.** A second node under the leader's name reached a starting node first. After 120 s that node still waited for a leader, and had been removed.

**Cause.** A node that is not admitted keeps whichever namesake came first. `Gossip.report` found a peer under the leader's name, and so relayed nothing: the leader never heard the request to join.

**Fix.** The report is also relayed if the peer under a voter's name is not the start that the known view holds. Once admitted, the node gives the name to the member.

**Test.** `TwinOfTheLeaderTest`.

**What failed on the way.** Nothing.

**Cost.** Up to two more small messages with each report while a restarted voter is not yet in the view.

**Review.** By reading only, nothing was found. The original test is unchanged.
