# S1. A removed node never hands over if the application blocks in a stage of a future

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** Three of seven real nodes were cut off until they were removed, and acknowledged 100 writes. Their application waited for a read in a stage of a write.
After the heal up to half of the writes were missing, and none of the three exited.

**Cause.** A removed node closes its engine before it hands over. A closed engine runs a task in its caller, so futures were completed on the thread of the state protocol,
which then waited for itself. Subscribers' `toMessage` took the same way.

**Fix.** On a real node, `EnginePort` gives such a task a virtual thread once the engine has closed. It looks inside the task, so a closing that comes in between is no gap.

**Test.** `StateAfterProcessesStopTest`, with a real engine, a real store and the protocol's real thread.
In one more run of the case on seven real nodes, all 100 writes could be read, and all three nodes exited.

**What failed on the way.** Nothing.

**Cost.** One small object for each task that shared state gives to the engine. Not measured.

**Review.** By reading only: nothing was found.
