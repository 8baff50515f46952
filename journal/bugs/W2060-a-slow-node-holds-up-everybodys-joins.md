# W2060. One slow node leaves joins of all nodes unconfirmed

**Found by** the logs and queues of a run on thirty machines, in calm.

**How it showed.** Of 460 logged changes without an answer, 304 waited for six of the 64 clerks. On the six slowest nodes a read of a record took 140 to 375 ms on average, and on most others 55 to 70. One of them had 362 joins waiting in line. A crowd's set-up went at the pace of three nodes.

**Cause.** A change takes four or five rounds from its clerk's node, and a clerk stayed where it was unless its node gave up all its entities. `JoinLine` also took the slowness for a crowd of its own making, and let in only 12 joins at once. That is fewer than a clerk's ordinary flow once a join takes 0.6 s.

**Fix.** `ClerkMoves` compares its node with others while promises are slow, and moves the clerks away. The least window of `JoinLine` grows with the cluster, since a node has so many fewer clerks.

**What is left.** A move ends only when the clerk has finished its work while its mail is held back for a second. So it helped on a slow node, and [not on one that was starved](../a-slow-node-and-the-joins.md), until [W2731](W2731-a-busy-clerk-stays-on-a-slow-node.md).

**Test.** `ClerkMovesTest`, and `ClerkTest#aSlowNodeOfALargeClusterTakesItsOrdinaryFlowOfJoins`. Both failed before.

**Cost.** Two reads a second and one probe, only on a node whose promises take over 100 ms. Changes wait for about a second while their clerk moves.
