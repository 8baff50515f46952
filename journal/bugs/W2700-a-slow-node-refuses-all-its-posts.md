# W2700. A slow node refuses nearly all its posts, and gains nothing by it

**Found by** a model's reading of run 17 on thirty machines.

**How it showed.** A machine whose host took three cores refused 12,000 to 13,000 of its 13,000 posts a second for minutes. Its p99 was 7 to 10 s, and so was the cluster's. The refusals saved it 0.1 of 4 cores.

**Cause.** Once its door had closed, it aimed at a wait of 125 ms. But nearly all of a node's work comes from its peers, so no window reached that, and a refusal with its retry costs about what a post does there.

**Fix.** A `Pong` says whether its sender keeps up. While a peer does so with at least half as many requests, the door closes for usual traffic only at 1.2 s, and aims at 600 ms. A flood is refused as before. The node gets rid of its load by [shedding clients](../shedding-clients.md).

**Test.** `AdmissionWindowTest#aNodeThatIsSlowAloneDoesNotRefuseItsUsualTraffic`. Its row without a peer that keeps up is the old behaviour.

**Cost.** A byte in each `Pong`. Such a node's posts may wait for 600 ms. It asks only the peer that answered last, so beside another slow one it is as strict as before.
