# D1400. A home that is a little late is passed over, and must fetch it all

**Found by** reading, and by the gate's `five`, which had 2,095 repairs queued in calm.

**Cause.** Once one round found a home late, all new rounds asked a spare in its place. The home then fetched each of those commits at about ten times their cost, which made it late again.

**Fix.** Only a home that is far behind is passed over. A single round may still hedge, within the budget. [The journal](../waiting-once-for-a-round.md#a-late-home-still-gets-its-commits) has the options.

**Test.** `SteadyStoriesTest#aHomeThatIsOftenALittleLateStillGetsEachCommit`. By the old rule the home got 3,600 of its 5,000 commits.

**Cost.** Beyond the hedges' budget, posts wait for a home that is up to 100 ms behind.
