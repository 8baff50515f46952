# D6. `bin/troupe down` takes a home with an empty disk for a copy

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

## How it showed
With two homes of a key off and the third on an empty disk, `down` printed "Each of those has another home in reach". Afterwards an acknowledged write read as absent.

## Cause
`Survey` counted every home that answered with a working disk. `status` used the same count.

## Fix
Each node says which of its shards it has yet to catch up on. A home counts as a copy of a shard only if it has finished starting and has caught up on that shard, for `down` and for `status`.

## Test
`RiskOfDownTest`.

## What failed on the way
Nothing.

## Cost
One more field in the vitals. `down` may warn of a home that has all the data but has not confirmed that yet.

**Review.** By reading only, and nothing was found.
