# N101. A monitor that is made in a slow move fires `NO_PROCESS`

**Found by** a model review of the fix of [N88](N88-a-monitor-runs-out-during-a-long-onidle.md), in the simulator. That fix caused it.

**How it showed.** In 100 moves with stop hooks of 2 to 2.5 s, and delays of up to 40 ms, four monitors of the kept name fired `NO_PROCESS`. Each had been made while the process lived, and nothing failed.

**Cause.** The holder's node said that the process lived, and it died before the watch arrived. A cached holder cannot do that, since its recall waits.

**Fix.** The monitors' node first watches the holder itself, and then asks again. If the holder still lives, the monitors share that watch, which gets the true reason. Otherwise they wait on for the successor.

**Test.** `GoodbyeToAMovingRoomTest#aMonitorThatIsMadeInAMoveGetsNoOtherReason`, which failed without the fix. This race was not tried on real nodes. When N93's fix was undone, the reprieve came later, and the test's stop hooks were moved to that moment.

**What failed on the way.** Nothing. By reading, the news of the death can still come between two statements on the monitors' node, and the reason is then `NO_PROCESS`, as for any watch of the dead.

**Cost.** Such a monitor reaches its holder one round trip later.

**Review.** In 480 simulated moves with delays of up to 400 ms, 16 of 960 monitors fired `NO_PROCESS` without the fix, and none with it. The others fired `Kept.MOVED` or waited on for the successor.
