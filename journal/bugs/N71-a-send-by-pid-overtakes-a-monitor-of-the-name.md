# N71. A send by pid overtakes its sender's monitor of the name, which then misses the death

**Found by** a model review of the core, on real nodes with no fault.

**How it showed.** A process monitored a name that its node had not cached, and then crashed or killed the holder by its pid. For a kept process, 84 of 100 monitors did not fire, and a further message was lost without a signal. The others, and all 100 of a registered name, gave `NO_PROCESS` and not the true reason.

**Cause.** The monitor waited in the lobby, outside its maker's `SendOrder`. So the send went ahead, and the monitor found the successor or nobody.

**Fix.** A monitor that has to wait keeps a `Place` in that order until it watches the holder, fires or is cancelled. The place counts against no bound of messages, and is given up when its process ends, so it is never among last sends.

**Test.** `MonitorThenSendTest`, in which the crash, the kill and the registered name failed without the fix. In the review's run on real nodes, every monitor now gives the true reason.

**What failed on the way.** Nothing.

**Cost.** A send to a pid that may hold the name waits as it would behind a send by that name: for a round trip, or up to 4 s if the holder cannot be found. It is dropped if its sender is killed meanwhile.

**What was left.** The `whenDown` of a process that ends before the holder is found can still be overtaken, and so can that of a callback which is no process. It then watches the successor, and does not fire for the death. Two marked tests in `MonitorThenSendTest` show that. Keeping the place past the end would make a monitor one of the last sends, for which successors and a closing node wait. Such a callback has no order to keep a place in.
**Review.** On real nodes, all 400 monitors of the first review's run gave the true reason. A moving or stopping process that waited for a plain send from its new watcher got it 0.5 to 1.5 s later than before; a reply was hardly delayed.
Thousands of waiting monitors stalled their maker ([N80](N80-many-monitors-hold-up-sends-by-pid.md)), so places are now bounded.
**What was left.** A monitor can be overtaken as before if its maker already waits for 16 other registered names, or 1,024 other kept ones. `MonitorThenSendTest#theLastOfVeryManyMonitorsSeesACrashToo` is expected to fail.

**The last fix.** Every monitor that waits is an entry of its maker's [outbox](../the-outbox.md). That keeps its place past the maker's last handler, in a callback, and among any number of others. The three marked tests pass.
