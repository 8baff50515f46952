# N460. A zone that dies while a lost node is being replaced stops the cluster for good

**Found by** the events of `thirty.json` on [nine machines](../thirty-machines.md). Clients missed 6.5 million deliveries, and 234,000 sessions never signed in.

**Cause.** A group keeps a lost seat until its heir has copied the data, so it has six seats and needs four. The zone took two more. Dropping the lost seat would have left three of five, but a step needed reports from a live majority, which only an operator could then replace.

**Fix.** Voters remember what a silent member had last settled. A lost sixth seat is dropped once the homes and a majority have settled, by those reports too. That is a step which late reports could always have caused. A spare that becomes a home is also replaced in the same step, and blocks are copied for 512 names at once, not 64.

**The zone takes the heir with it.** Then three old seats of six were left, and waited for an operator. Three of six meet every majority of the six, and three old ones every majority of the five before. So the group goes on once they have settled and the other three are gone.
`LostZoneStoriesTest#theyDoAlsoIfItIsTheHeirsOwnZoneThatDies` failed before. `ViewHistory` demanded a majority for every step. It also allows this one, if those three keep their seats. The model has it in `five-six-five`.

**What is left.** Such a group is stopped until the copy ends, or until the zone has been silent for `repair-after-s`. It waits for an operator if the heir is one of the three that are left, and has not merged yet. Only that is safe: the three dead seats may have had a commit among themselves.

**Test.** `ReplicaPlacementTest`, and `LostZoneStoriesTest` on whole simulated nodes.

**Still open.** `LostZoneStoriesTest#theyDoAlsoIfAnotherZoneDiesAsTheCopyBegins` is marked. Two minutes later, 4 of 32 entities do not run. If the zone dies 20 s later, all do.
