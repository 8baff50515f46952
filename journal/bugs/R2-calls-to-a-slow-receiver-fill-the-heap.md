# R2. Calls to a slow receiver run the node out of memory

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

## How it showed
Asking a stuck server with a timeout ended in `OutOfMemoryError` on a heap of 256 MiB with default limits, while its mailbox counted as a few megabytes.

## Cause
A reply pid weighed 24 bytes, but it is the `Call`. Its request kept it alive in the mailbox, and the call kept its listener: the future with its exception, or the callback with all that it had captured. It also kept the reply, and the caller's worker.

## Fix
A call lets go of its listener and its outcome once it has passed that on, and no longer holds the worker. It weighs 280 bytes (`Opaque.retainedBytes`), in a field of any type.

## Test
`UncountedMailTest#requestsWhoseCallsHaveTimedOut` and `#requestsWhoseCallbacksHaveRun`; `BudgetedMailTest#aCallThatIsOverKeepsNoReplyAndWeighsTheSameInAnyField`.

## What failed on the way
Nothing.

## What is left
What the callback of an *open* call has captured is the caller's own state, and is not counted. A pid of a dead process weighs 24 bytes and keeps about 120.

## Cost
Requests fill the budget sooner, as they do the heap. Speed was not measured. No format or protocol has changed.

**Review.** By reading only, and nothing was found.
