# N460. A zone that dies while a lost node is being replaced stops the cluster for good

**Found by** the events of `thirty.json` on [nine machines](../thirty-machines.md). Clients missed 6.5 million deliveries, and 234,000 sessions never signed in.

**Cause.** A group keeps a lost seat until its heir has copied the data, so it has six seats and needs four. The zone took two more. Dropping the lost seat would have left three of five, but a step needed reports from a live majority, which only an operator could then replace.

**Fix.** Voters remember what a silent member had last settled. A lost sixth seat is dropped once the homes and a majority have settled, by those reports too. That is a step which late reports could always have caused. A spare that becomes a home is also replaced in the same step, and blocks are copied for 512 names at once, not 64.

**What is left.** Such a group is stopped until the copy ends. It still waits for an operator if the zone dies before the new seat has merged and votes, a few seconds into the repair, or takes the heir with it.

**Test.** `ReplicaPlacementTest`, and `LostZoneStoriesTest` on whole simulated nodes.
