# R18. The signals of a quarter of a million watchers are late

**Found by** `RemoteFaultsTest`, in a full run of the tests.

**How it showed.** After a silent death, the last of 500,000 links and monitors fired after 4,033 ms, where the test allows 4,000. It is an old bug: alone on six cores of a busy machine, the test also failed at `fd9fed19`, with 4,204 ms.

**Cause.** The death is noticed after about 3.05 s, and the signals took up nearly all of the rest.
- Monitors fired in the order of a hash map, so nearly every step missed the processor's cache.
- Tens of thousands of watchers counted as slow, only because they had queued at the peer's `GatedLock` as they started. Each then got a thread of its own for its signal.
- Each link's signal compared two `NodeId`s, and a record's own `equals` is slow until it is compiled.

**Fix.** `WatchedTable` lists its entries by age and fires them in that order. A wait at a gate no longer makes a task slow (`Worker.onGateReached`). `NodeId.equals` is written out, `LinkTable.breakAll` uses no stream, and `DeferredTasks` notes the time of its last signal only once a millisecond.

**Test.** `RemoteSignalsTest#theMonitorsOfALostStreamFireInTheOrderOfTheirMaking` and `SlowTasksTest#oneThatOnlyQueuesAtAGateIsNotTakenForSlow` failed without the fix. The three smaller changes have no test of their own. The fault test is unchanged, and the planted `forgotten-watches` was ported.

The fault test was run alone, so in cold JVMs, on six cores while builds used the others. Old and new code took turns.

| Code | The last signal, in ms | Over 4,000 |
| --- | --- | --- |
| Old | 3,857, 4,052, 4,124, 4,139, 4,061, 4,043 | 5 of 6 |
| New | 3,723, 3,779, 4,011, 3,748, 3,807, 3,749 | 1 of 6 |

**What is left.** The signals take about a quarter less time, and a busy machine can still miss the 4 s. That is part of [O4](O4-deadlines-are-missed-on-saturated-cores.md). No run came near the promised 5 s.

**What failed on the way.** Making the signals on several threads took three times the CPU and gained nothing. Neither did waking a second worker, or running the watchers from the maker's own queue. With only the three causes above mended, two runs of four still took 4,015 ms.

**Cost.** Each watched process of another node takes 8 bytes more. A process that queues at a gate in every turn is tried on a seat each time, unless its kind is suspected.

**Review.** By reading, the age list changes only under the peer's lock while the stream is open, and is walked only afterwards. On three nodes as separate processes, 300 processes monitored, cancelled, called and killed those of a node that was frozen for 4 s and later killed. Of 31,485 monitors none stayed silent or fired twice, and none of 56,424 calls timed out. Crowds of 5,000 to 30,000 that linked, offered or monitored in every turn cost no stream. On a busy machine a bystander waited at most 591 ms, and 473 ms with the old code. In three runs of each, 30,000 that linked in a cold JVM made 237,000 to 696,000 turns, and 254,000 to 703,000 with the old code. The planted patch applies and compiles, but was not run.
