# N17. A sender that monitors the holder's pid is not told when its message by name is dropped

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** The sender reached the holder, but none of the name's replicas. The holder handled 2 without 1, and the sender's monitor of its pid never fired. A link did.

**Cause.** `LossSignals` looked for the holder only on the nodes that watch the sender.

**Fix.** It also asks the nodes of the processes that the sender watches (`Engine.nodesTiedTo`): by a monitor of a pid, by a monitor of another name, or by `whenDown`. The loss is then signalled at both ends, as before.

**Test.** `WatchingSenderTest`.

**What failed on the way.** Nothing.

**What is left.** A plain thread is no process, and has no monitors of its own. It must watch the name, or use `sendTracked`.

**Cost.** A drop asks more nodes, and the sender's later messages to that name wait for their answers. A `whenDown` keeps its maker's record in memory until it completes. Not measured.

**Review.** By reading, nothing was found. A plain thread's remedy, a monitor of the name, is the one that the documents promise.
