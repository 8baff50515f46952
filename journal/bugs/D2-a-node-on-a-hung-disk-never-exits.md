# D2. A node that fails while its disk hangs never exits

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

## How it showed
A node whose `fsync` hung logged "It is stopping", and was still running 150 s later. It answered pings with all its protocols stopped, so other nodes could not become ready.

## Cause
Closing the store waited for the commit that hung, the parts had no limit, and the network closed after the store. The data folder and the admin endpoint use the disk when they close, too.

## Fix
`Lifetime` closes each part on another thread, and leaves it behind after 20 s plus what the part waits for by design, such as a handover.
If the protocols have not stopped within a second, the node leaves the network before it waits any longer. They get 15 s together, where each had up to a minute.

## Test
`FailingOnAHungDiskTest`: one test that the failure is reported, and one that the others lose sight of such a node within seconds of its closing.

## What failed on the way
Nothing.

## What is left
With every call to the disk hanging, a stop can take about 80 s. It was not tried again on real nodes with a hanging `fsync`.

## Cost
A healthy store that needs over 20 s to close is left as after a crash, which loses nothing that was synced. Speed was not measured.

**Review.** By reading only, and nothing was found.
