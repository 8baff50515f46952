# D12. A damaged `id` or `stopped`, or a missing manifest, keeps a node down

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

## How it showed
The first two stopped the start. With the third the store was not set aside, and the node never became ready.

## Cause
Every failure to read a file of the folder was fatal. The database reports a missing manifest as a failure of the disk, and not as damage.

## Fix
`id` and `stopped` are only evidence about the last start, so a node warns, goes on without them, and makes a new `id`. A store that has data and no manifest counts as damaged, and is fetched anew.

## Test
`DamagedFolderTest`, two tests.

## What failed on the way
Nothing.

## Cost
Without that evidence, a node on another machine or after a reboot is a replacement, which may have to be confirmed.
