# D14. Kept processes that started just before a stop of all nodes are forgotten

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

## How it showed
Of 1,000 kept processes that messages had just started on three nodes, 431 came back after all nodes were closed and started again.

## Cause
A message does not wait for the start that it causes to be written, and neither did `close()`.

## Fix
A node that is closed first waits, for 5 s at most, until the starts that are being written have had an outcome. It asks every node in reach, since a write needs three disks, and its own may be one.
Each waits only for the starts that it had when it was asked, so a steady stream of new ones does not hold a `close()` up.
A process that starts once fewer than three nodes are left cannot be written at all. `start()` fails then, and a message starts it only until the stop.

## Test
`StartsBeforeAStopTest#ifItsOwnNodeIsTheFirstToStop` and `#ifTheOtherNodesStopFirst`. `StartsBeforeACloseTest` shows the wait for another node in the simulator, and fails without it.

## What failed on the way
At first a node waited only for its own starts. Those were still lost if the other nodes stopped first.

## Cost
A `close()` takes a round trip to every node more. It takes up to 5 s longer if one of them is silent, or cannot write.
