# N60. A stop overtakes its caller's earlier message, which then starts the process again

**Found by** a model review of the core, on real nodes with no fault.

**How it showed.** A thread sent a message to a kept process and then stopped it. The stop was confirmed, but the process ran afterwards, with no later use: in all of 327 tries if it had not been running, and in 22 of 325 if it was being moved.

**Cause.** `stop()` went straight to the protocol, past the message that waited in its node's lobby for the name. That then counted as a later use.

**Fix.** A stop begins only once the messages that its caller has sent by that name have left or been dropped (`SendOrder.whenGone`). A process that is told to stop handles all that has left for it.

**Test.** `SendThenStopTest`, in which both of those cases failed without the fix. In the review's run on real nodes, none of 1,415 processes now runs after its stop.

**What failed on the way.** Nothing.

**Cost.** Such a stop takes longer by the wait of those messages. In a cut it fails after 20 s and not 10, and it also waits for a backlog that is being paced. It does not wait for the messages of other senders, which are uses of their own.
