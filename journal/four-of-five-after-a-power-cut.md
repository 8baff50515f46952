# Four of five after a power cut

This decision lost data, and was [taken back](no-quorum-shrinks-by-itself.md).

**Problem.** A restart of the cluster needed every voter, and a shard whose homes had all restarted needed every seat. So one machine that did not survive a power cut kept the other four unready until an operator gave it up.

**Decision.** The absent node counts as one of the two disks that may be lost. Whatever was agreed or acknowledged is on three of five disks, so one is left beside the absent one and an old one.

- **Membership.** A restart goes on without one of five voters after 10 s, if three of the others show their very disks.
- **Shared state.** A shard goes on without one of five seats if one view has admitted the other four, three of them have whole stores, and the fifth has not been in reach since this node started 10 s ago or more.
- **Names** needed no change. They waited only for the view and for shared state.

**Ballots.** A unanimous restart [needed none](one-history-of-views.md), since it sees every disk. Without one voter it does. That voter may have saved a proposal that failed, under a higher number, which would win when it returns.
So a voter now saves the number of each call before it promises (`Ballots`), and a restart without a voter must outbid all that the others have saved.

| Option | Why not |
| --- | --- |
| Trust the time of day to order the proposals | The safety of views would rest on clocks |
| Wait for `repair-after-s` | A minute without service, for a machine that is nearly always either back in seconds or dead |
| Do not wait | Every staggered boot would give up the margin of a disk |
| Let any shard go on without a seat that it has never met | Restarts of four seats that are hours apart are no power cut. The price of the narrower rule is in a large cluster: a group whose four seats are admitted in different views still waits for its fifth |

**What it costs.** Two folders that were rolled back unnoticed, beside a voter that is over 10 s late, can now lose the last views, and a read can lack a write until the late node is back. Before, the cluster would have waited.
The scenario `membership` counts the restarts that go beyond the assumption in this way, and lets its history begin anew there.

**Checks.** `PowerCutTest` has each node absent in turn, beside an old disk, and then has it return. It also has two empty disks, and a cluster of three, which wait.
`MembershipStoriesTest` has the outbidding. Its test that a restart waits for one missing voter now has two missing. The rule for the log has a model; these two have none.

**Review.** A separate model review found no hole in the ballots. It found that the scenario excused a restart without *any* member, and now it excuses only one without a voter.
It also found that one more restart among the four made their shards wait, which is mended ([D61](bugs/D61-a-second-restart-after-a-power-cut-waits.md)).

**On real nodes.** All five were killed at once, so no unsynced write was dropped, and four were started. They were ready after 24.5 s, and 300 saved counters, 300 sets and 300 registrations were right, as they were after the fifth had returned.
With an empty folder on one of the four it took 28.1 s, and all were right too. Each was run once.
