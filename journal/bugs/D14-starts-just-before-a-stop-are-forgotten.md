# D14. Kept processes that started just before a stop of all nodes are forgotten (partly fixed)

## How it showed
Of 1,000 kept processes that messages had just started on three nodes, 431 came back after all nodes were closed and started again.

## Cause
A message does not wait for the start that it causes to be written, and neither did `close()`.

## Fix
A node that is closed first waits, for 5 s at most, until its starts have had an outcome.

## Test
`StartsBeforeAStopTest#ifItsOwnNodeIsTheFirstToStop`.

## What is left
**It is still open** if the other nodes stop first, or finish stopping sooner: a write needs three disks. `StartsBeforeAStopTest#ifTheOtherNodesStopFirst` shows that, as a known bug. Such a process is not started unasked, though its next message starts it.
A cure needs a closing node to wait for the starts of the others, which was not built.

## Cost
A `close()` may take up to 5 s longer.
