# D9. `leave()` and `declareDown()` never complete if the node stops

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

## How it showed
A thread in `leave().join()` waited for ever after `close()`.

## Cause
Their futures were completed only by the thread of membership, which had stopped.

## Fix
`Orders` keeps the open futures of `drain`, `leave`, `declareDown` and `found`, and fails them when the node has stopped.

## Test
Two tests of `OrdersAndTheEndOfANodeTest`. `FuturesOfAClosingNodeTest` finds every public method that returns a future by reflection, calls each before and after `close()`,
and waits for all to end: on a node that is well, one that is cut off, and one that was never admitted.

## What failed on the way
Nothing.

## Cost
None is known.

**Review.** By reading only, and nothing was found.
