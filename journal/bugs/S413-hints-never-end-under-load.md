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

**What was left.** While some node stalled every second or two, as cold JVMs on starved cores do, some node had hints.
Seed 63104 with five nodes on four cores, starved for 92% of the time, was not whole within 120 s: the node that it named had 90 shards to hand over, and none short of copies. No answer was wrong, but no post came for 15 s, which was not traced.

**Tried: fewer hints.** For 3 s after a stall that passed by itself, a write waited a second for a silent home in place of 150 ms. The test of stalls in turn then passed, but only because it has nothing but adds and short stalls.
With stalls of 1.2 s at least 446 shards always had hints. With one `set` among seven adds 125 had, since a late answer to its observation marks the home as late too. It would also slow writes beside a sick disk, so it was not kept.

**Second fix.** When all nodes are slow, a stand-in is no quicker than the home, and its copy and hand-over make all slower. So `Patience` waits three times as long as the longest silence that a majority of the members has shown in the last 5 s: at least 150 ms, and at most a second. That holds for observations and reads too, but only in a request's first second. One sick disk is no majority, and is passed over after 150 ms as before.

`StallingHomesTest#thereIsAMomentWithoutHintsAlthoughOneNodeAfterAnotherStalls` was marked, and now passes. These runs have the seed and load of `FaultRunTest`, and those with the fix also have [R1000](R1000-a-worker-without-a-core-is-taken-for-stuck.md)'s. On fewer than 8 cores the nodes kept the optimising compiler, to imitate a slow host.

| Code | Cores | First whole after | After each storm | Verdict |
| --- | --- | --- | --- | --- |
| `3cbd999b`, profiled | 8 | 41 s | 2 s | Stopped early |
| Before, profiled | 8 | 47 s | 3 s | Stopped early |
| Before | 6 | 97 s | 20 and 63 s | Two signals after 5.3 s, and no post for 9 s after the start |
| After | 8 | 23 s | 2 and 20 s | Passed |
| After | 7 | 40 s | 4 and 24 s | Passed |
| After | 6 | 48 s | 5 and 19 s | Passed |
| After, profiled | 6 | 17 s | 38 s | Passed |

**Cost.** For 5 s after most nodes have been slow, or this one has stalled, a request can wait up to a second for a home that has just died.

**Third fix.** Stalls of over a second still leave hints, and must: they keep writes within their deadline. A backup needs no moment without any, only that those from before its start are home. So `HintAges` tells up to what time every home has confirmed a node's hints, and `status --wait` waits until that is after its own start. It then no longer says that data is on its way home. A node of 0.1.0 is still judged by its count.

With one node after another stalling for 1.5 s, no moment was free of hints, and those from before any moment were home within 11 s. At first that took 19 s: a home often confirms a hash before the holder's next stock has it.

**Test.** `StallingHomesTest#ifEachStallsForOverASecondTheHintsFromBeforeAnyMomentGetHome` also reads each earlier write from each home. It replaces the marked test, which demanded a moment without hints. `#aHintGrowsOlderForAsLongAsOneHomeLacksIt` has the other side.

**Cost.** Up to 32 hashes for each shard with hints, and a field in each node's vitals. `status --wait` now waits for hints, which it did not before. The fault runs still call a cluster whole only in a moment without hints, so on starved cores they can fail as before.
