# S413. Under steady load some node always has hints, so a fault run never calls the cluster whole

**Found by** `bin/verify faults` at its whole load; see [the runs](../checking-forwarders-and-detours.md#the-runs).

**How it showed.** With seed 51206, a sixth node joined on 7 cores, and the cluster was not whole within 120 s. Each node had 28 to 147 `shards_to_hand_over` whenever it was asked. The one that the report names had none short of copies.
In that run one replay also took over 5 s. Seed 51203 passed, but was first whole after 83 s, and after its storm in 111 s, though its nodes waited for cores in only 9% of their time. No answer was wrong.

`6de6b2c3` failed seed 51206 in the same two ways, so this was not new.

**Cause.** A home that is silent for 150 ms has stand-ins asked too, so one stall leaves a few hints in each of its 300 shards. Their homes had them within a second. But a node forgot one shard at a time, and each took two turns of the store and a sync of its own.
At 40 ms a sync that is about eight shards a second, so the next stall came first.

**Fix.** One job forgets all shards that have been handed over, up to 512 rows, with one sync. The check was not changed.

**Test.** `StallingHomesTest#theHintsOfOneStallHaveGoneBeforeTheNext` had 266 shards left without the fix, and has none.
On 8 cores, starved for 93% of the time, seed 51206 was then whole after 36, 62 and 3 s. It failed further on, by [S431](S431-a-slow-disk-keeps-a-node-from-becoming-ready.md).

**What is left.** While some node stalls every second or two, as cold JVMs on starved cores do, some node has hints.
Seed 63104 with five nodes on four cores, starved for 92% of the time, was not whole within 120 s: the node that it named had 90 shards to hand over, and none short of copies. No answer was wrong, but no post came for 15 s, which was not traced. `StallingHomesTest#thereIsAMomentWithoutHintsAlthoughOneNodeAfterAnotherStalls` is marked.

**Tried: fewer hints.** For 3 s after a stall that passed by itself, a write waited a second for a silent home in place of 150 ms. The marked test then passed, but only because it has nothing but adds and short stalls.
With stalls of 1.2 s at least 446 shards always had hints. With one `set` among seven adds 125 had, since a late answer to its observation marks the home as late too. It would also slow writes beside a sick disk, so it was not kept.

**What would do.** While homes stall, hints are what keeps writes within their deadline. A backup needs no moment without any, only that those from before its start are home.
`status` could tell the age of the oldest hint. That changes what the fault runs call whole, and was not built.
