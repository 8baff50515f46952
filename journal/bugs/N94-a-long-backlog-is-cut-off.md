# N94. A move kills a process that steadily works off a long backlog

**Mended** by [the design of addressing](../addressing.md). Work has all the time that it needs while it shrinks, so the five minutes are gone (`FinishingWorkTest#workThatShrinksHasAllTheTimeThatItNeeds`). A node that must exit [passes the unhandled mail on](../inherited-mail.md). Before that, a close after a minute's drain left 6 of 100 jobs unhandled (`FinishingWorkTest#aBacklogOutlivesTheCloseOfItsNode`, `InheritedMailTest`). The rest of this page tells of the code before both.

**Found by** a model review, on real nodes with no fault. The figures here are from the test, on three simulated nodes.

**How it showed.** A process was drained with 600 messages of 100 ms in its mailbox. It was killed after 35 s, with 350 done. With 290 such messages and a stop hook of 8 s, it was killed in the hook. A watcher was told, and the guide said so, but the messages were lost with no fault.

**Cause.** The stop timeout ran from the beginning of the move, however well the process got on.

**Fix.** The stop timeout now begins anew with each step that the process is seen to make (`ShutdownProgress`): a message that was ahead of the request to stop, or a piece of its remaining work.
It has ten stop timeouts in all. Steps earn nothing once its node is closing, so a close takes no longer than it could before. A move that only gives a new node its share is called off as before.

**Test.** `FinishingWorkTest#aLongBacklogIsWorkedOff`, whose three cases failed without the fix. `#workThatGoesOnForEverEndsAfterTenStopTimeouts` and `#stepsEarnNothingOnceTheNodeIsClosing` check the bounds.

**What failed on the way.** An earlier and larger attempt was given up, since it could not be verified in time.

**What is left.** Work is still lost, and a watcher told, if one step takes a whole stop timeout, or all take ten. A SIGTERM leaves it about 90 s, and a close without a drain 5 s.

**Cost.** A move, a stop or a drain can take five minutes instead of 35 s, also for a process that only loops in `continueWith` or `receive`. New messages by name wait for as long, and at their bounds `send` throws.

**Review.** On three real nodes, one got a SIGTERM with 54 kept processes under load. Those that kept up with short jobs were moved within 0.2 s, as without the fix, and the node exited after 6 s instead of 36 s.
In a second run, six with 40 s of backlog were moved after 41 s, and the node exited after 79 s. No job was begun twice or out of order in either run, and none was skipped but for those of [N97](N97-work-that-needs-answers-by-name-is-cut-off.md).
Stop hooks of 29 and 34 s after a long backlog lost nothing in the simulator, and 120 fresh seeds of seven scenarios passed. With the fixes of N94 to N98 taken out, 19 of the 21 cases of `FinishingWorkTest` failed; the other two check bounds.
The longer time did not reach senders by a registered name, which is [N107](N107-senders-by-a-registered-name-give-up-in-a-long-move.md).
Tidewire's nodes, with 240 clients, exited 0.3 to 0.6 s after each of seven SIGTERMs, and the chat's outside checker passed.
