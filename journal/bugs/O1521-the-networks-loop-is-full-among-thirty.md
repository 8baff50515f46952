# O1521. Among thirty nodes the network's loop is full, though cores are idle

**Found by** a run on thirty machines. The loop had 0.6 cores of work, and a thread that was ready got a core half of the time. Its tasks waited 10 ms in calm and 220 ms after a death, when two nodes' streams ended as too slow.

**Cause.** Whichever worker served the loop waited for a core like any other thread. And the loop itself handed each frame to its subscribers, who were in no cache.

**Fix.** While three or four workers are awake, the loop has its own thread. That thread goes first when it wakes, and from 8 cores on so do the protocols'. A quiet topic's frames are handed out by workers. See [the runs](../short-pauses-and-serial-threads.md#serial-threads).

**Test.** `SharedEventLoopTest#aNodesOneLoopHasItsOwnThreadWhileSeveralWorkersAreBusy` and `ThreadPrioritiesTest`. They show the rules, and not the wait, which takes many machines.
