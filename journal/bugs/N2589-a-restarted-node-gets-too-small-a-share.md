# N2589. A restarted node gets too small a share of a kind that few nodes declare

**Found by** a model's test of the library on real nodes.

**How it shows.** Two nodes of six declare a kind, and have 600 entities each. A minute after one has restarted, they have 1,000 and 200.

**Cause.** `Rebalancer.planShare` divides by all members.

**Why it is open.** No fix has been tried. It should divide by the kind's hosts.

**Test.** `OpenBugsTest#aRestartedNodeGetsItsShareOfAKindThatFewDeclare` is marked. It runs the case `open/share-of-few-hosts` on real nodes.
