# S413. Under steady load some node always has hints, so a fault run never calls the cluster whole

**Found by** `bin/verify faults` at its whole load; see [the runs](../checking-forwarders-and-detours.md#the-runs).

**How it showed.** With seed 51206, a sixth node joined on 7 cores, and the cluster was not whole within 120 s. Each node had 28 to 147 `shards_to_hand_over` whenever it was asked. The one that the report names had none short of copies.
In that run one replay also took over 5 s. Seed 51203 passed, but was first whole after 83 s, and after its storm in 111 s, though its nodes waited for cores in only 9% of their time. No answer was wrong.

**Cause.** Not traced. By reading, a home that keeps a write waiting for 150 ms has a stand-in asked too, so a busy cluster keeps making hints, and the check needs all nodes to have none.
`6de6b2c3` fails seed 51206 on the same cores in the same two ways, with five late subscribers, so this is not new. All these runs shared one disk with others.

**Open.** The check was not changed.

**Test.** None is marked, since it needs real nodes that are short of time.
