# N54. A consumer that calls back a passivated producer waits in a cycle

**Found by** a tester of the fix of N51, on one real node. It also shows without that fix. It probably came with the fix of N41, before which the waiting rows were dropped.

**How it showed.** A kept producer sent 100 rows of 1 MB by name, and was passivated. The consumer called it back. With a timeout of 5 s it handled one row for each failed call. With 60 s it died of `MAILBOX_OVERFLOW` after 8 rows.
Without the passivation all rows took 9 s. There was no fault.

**Cause.** The successor waits for the last sends. They are too heavy to be fetched, and wait for room at the consumer, which waits for the successor. After 30 s `Ration` gives up pacing, and lets them all go.

**Fix.** None was tried; it was found too late. The next thing to try is not to passivate a process while its sends are paced. That would leave moves.

**Test.** `SlowConsumerTest#andOneThatIsPassivatedBeforeTheFirstCall` is expected to fail. Its sibling is the control.
