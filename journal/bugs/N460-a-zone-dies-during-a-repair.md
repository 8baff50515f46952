# N460. A zone that dies while a lost node is being replaced stops the cluster for good

**Found by** the events of `thirty.json` on [nine machines](../thirty-machines.md). Clients missed 6.5 million deliveries, and 234,000 sessions never signed in.

**Cause.** A group keeps a lost seat until its heir has copied the data, so it has six seats and needs four. The zone took two more. Dropping the lost seat would have left three of five, but a step needed reports from a live majority, which only an operator could then replace.

**Fix.** Voters remember what a silent member had last settled. A lost sixth seat is dropped once the homes and a majority have settled, by those reports too. That is a step which late reports could always have caused. A spare that becomes a home is also replaced in the same step, and blocks are copied for 512 names at once, not 64.

**The zone takes the heir with it.** Then three old seats of six were left, and waited for an operator. Three of six meet every majority of the six, and three old ones every majority of the five before. So the group goes on once they have settled and the other three are gone.
`LostZoneStoriesTest#theyDoAlsoIfItIsTheHeirsOwnZoneThatDies` failed before. `ViewHistory` demanded a majority for every step. It also allows this one, if those three keep their seats. The model has it in `five-six-five`.

**What was left.** Such a group was stopped until the copy ends, or until the zone has been silent for `repair-after-s`. It waited for an operator if the heir was one of the three that were left, and had not copied everything. Only that is safe: the three dead seats may have had a commit among themselves.

**Test.** `ReplicaPlacementTest`, and `LostZoneStoriesTest` on whole simulated nodes.

**Second fix.** On thirty machines 12% of the rooms then stayed down for good, since the copy took longer than the 27 s between the repair's start and the zone's death. A dead seat now [stops voting at once](../replacing-a-dead-seat.md), and its heir votes as soon as it has the heads. That begins after 45 s of silence.
`LostZoneStoriesTest#theGroupsGoOnHoweverLongTheFirstNodesHistoryIsCopied`, `theyDoAlsoIfItIsTheHeirsOwnZoneThatDies` and `theyDoAlsoIfAnotherZoneDiesSecondsAfterTheCopyHasBegun` demand it.

**A limit.** The marked test killed the zone in the very moment in which the repair began. The three dead seats may then have a commit or a lease among themselves, so the group must wait, and `status` gives the command. `aGroupThatLosesThreeSeatsBeforeTheFirstIsReplacedWaitsForThem` demands that.

**Still open.** What is left is a known issue, and `LostZoneStoriesTest#theGroupsGoOnIfAnotherZoneDiesAsTheRepairBegins` is marked for it.
