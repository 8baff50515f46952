# N2573. A restarted node gets a third of its share

**Found by** a model's test of the core on real nodes, at `ae0fa7da`.

**How it showed.** Two nodes of six declared a kind. A minute after one had restarted, they had 1,000 and 200 entities.

**Cause and fix.** `Rebalancer` divided the kind by all members, and now divides it by those that offer to host it.

**Test.** `ShareOfAJoinerTest#aShareIsOfTheNodesThatHostTheKind`.
