# D10. A stage after `found()` runs on the thread of membership

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

## How it showed
`node.found(3).thenRun(...)` with 15 s of work stalled that thread, and the node failed.

## Cause
The future was completed by the step that handed on the first view.

## Fix
It goes through `Orders` ([D9](D9-orders-never-end-if-the-node-stops.md)), which completes it on a worker. The tasks of `onDrain` ran on the same thread when `leave()` began the drain, and now begin on a worker too.

## Test
`OrdersAndTheEndOfANodeTest#aStageAfterFoundMayWaitForTheNode`.

## What failed on the way
Nothing.

## Cost
None is known.

**Review.** By reading only, and nothing was found.
