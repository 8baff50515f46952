# D609. A drain beside a death never ends

**Found by** a model's test of the operator's commands on real nodes, at `3cbd999b`.

**How it showed.** One of four nodes was drained, and another killed. A minute later the drain had not answered, the dead node was still a member, and half of all saves failed. Two drains among five hung too.

**Cause.** The leader counted the lost node among the three that stay, and placement did not. Nor did a leave ever fail once it was granted.

**Fix.** The leader calls the leavers back when a lost node leaves fewer than three. A node that was called back, and for which there is no room, fails its leave and so takes its drain back.

**Test.** `MembershipStoriesTest#aLeaveFailsAndTheDeadNodeIsRemovedIfItWasOneOfTheThreeThatWereToStay` failed before.

**Cost.** Such a drain must be ordered again once a node has been added. After a `down` it used to wait for that node, drained.
