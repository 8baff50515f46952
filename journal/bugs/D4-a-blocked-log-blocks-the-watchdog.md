# D4. When the log blocks, the watchdog blocks too

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

## How it showed
A node whose standard error nobody read stayed "ready" and "live" after the cluster had removed it, and ignored SIGTERM.

## Cause
The watchdog logged each stall on its own thread, so it never got to the 15 s. The thread that stops a node, its shutdown hook and the default handler of a failure wrote to the log or the console too.

## Fix
All of them write through `SideLog`, on another thread. The watchdog never waits, and at most 64 of its lines do. The others wait a second for each line. A part that blocks in the log while it closes is left behind ([D2](D2-a-node-on-a-hung-disk-never-exits.md)).

## Test
`BlockedLogTest`.

## What failed on the way
Nothing.

## What is left
The test blocks an appender within one JVM. A real pipe and SIGTERM were not tried again.

## Cost
Lines about stalls may be dropped while the log is blocked.
