# D2571. `status` is well while a zone has three of five replicas

**Found by** a model's test of a change of zones on real nodes, at `ae0fa7da`.

**How it showed.** A node was added in a third zone, and `status --wait` exited with 0. The loss of a zone then stopped 12 of 64 shards.

**Cause and fix.** Spares move only once all homes are at rest, some views later, and `status` did not look at zones. A group that the members' zones would allow to be spread better is now a problem. That ends by itself, as the lack of a fifth seat does.

**Test.** `FifthNodeTest#soItHasUntilTheGroupsAreSpreadOverANewZone`.
