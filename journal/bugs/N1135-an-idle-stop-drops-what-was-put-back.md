# N1135. A stop for idleness drops messages that have just been put back

**Found by** a model's test of the core on real nodes. `3cbd999b` does not have the first form.

**How it showed.** `onIdle` called `become` and stopped in a save's callback. A postponed request was never handled, in 10 of 10 runs. So it was with `continueWith`, `receive` and `stop`.

**Cause.** The stop looked only at the lists of postponed messages and continuations. A `receive` empties those into the mailbox, and since S668 a save's callback runs after that too.

**Fix.** The request to stop counts them until they have been handled.

**Test.** Two tests of `IdleStopTest` failed without the fix. On real nodes, the case `passivation/idle-stop-drops-postponed`.

**Cost.** None.
