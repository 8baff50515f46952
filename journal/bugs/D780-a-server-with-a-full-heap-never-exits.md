# D780. A server whose heap is full neither answers nor exits

**Found by** a model's test of the guards on real nodes, at `3cbd999b`.

**How it showed.** 90 s after its heap had filled, `tidewire serve` still ran and answered nothing, so nothing restarted it.

**Cause.** `serve` replaced the node's exit by a wait in its main thread, and waking that takes memory. The default exit also ran shutdown hooks, which wait for threads that a full heap has ended.

**Fix.** `serve` leaves the exit to the node. A node that is out of memory and has no `onFailure` handler prints why and halts with 70, before it closes anything.

**Test.** `ServersHeapTest` fails without the change to `serve`, but passed without the halt. `OutOfMemoryExitTest` fails without that.

**Cost, and options that lost.** An application's shutdown hooks do not run then, as after a kill. `-XX:+ExitOnOutOfMemoryError` in the launchers lost: its status is 3, and it helps no other application.
