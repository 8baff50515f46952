# D13. Renewing certificates leaves the old ones in the nodes' folders under `init`'s

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

## How it showed
By reading only: "Copy its folder from `init`" would then give a replacement that is turned away.

## Cause
The instruction for a renewal replaced only `ca.pem` and `ca.key` in the cluster's folder.

## Fix
It now also says to put each node's new files in its folder there.

## Test
None, since no code has changed. The procedure was not run.

## Cost
None.
