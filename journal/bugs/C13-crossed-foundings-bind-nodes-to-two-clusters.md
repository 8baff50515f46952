# C13. After crossed foundings, a first start binds the nodes to two clusters, and none gets ready

**Found by** a model review, once, on five real nodes whose three cores were shared with some fifteen other JVMs.

**How it showed.** At the first start after `init`, one node held one founding and the other four another. Seconds later each side logged that the other's data folders were "from different clusters".
No node was ready after 100 s. No data is at stake, since the cluster had never served.

**Cause.** Two nodes that have not heard of each other yet can both propose a founding, each with a cluster id of its own. If the proposals cross, neither is released, and a restart must settle on one.
If two nodes call for that restart at once, on different foundings, each promises the other: `Witness` compares only the numbers of the bases, and both are 1.
Both calls then propose, and each proposal is saved by some nodes. A saved view after the first binds a node to its cluster (`Agreements.cluster`), so neither side listens to the other again.

**Fix.** A node that has promised a call on one founding promises none on a founding with a lower cluster id for as long as that call can last, which is 6 s. So the two calls no longer both get all their promises.

**Test.** `RivalFoundingsTest.restartsThatCrossAsWellDoNotBindTheNodesToTwoClusters`, in the simulator. With crossed foundings on the disks and one node's packets delayed by up to 300 ms, 29 seeds of 200 never got a view without the fix.
Of 600 seeds with delays of up to 3 s on two nodes, some with a slow disk, 109 failed without the fix and none with it.

**What failed on the way.** Nothing.

**Cost.** After crossed foundings, a call on the lower id can wait 6 s for a rival that has gone. Once a node is bound to its cluster, nothing changes.
