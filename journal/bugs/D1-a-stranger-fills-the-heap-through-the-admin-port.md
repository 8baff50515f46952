# D1. One connection without a token fills a node's heap through the admin port

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

## How it showed
A client that sent requests and read no reply held 52 to 220 MiB of heap within 7 s. Three hundred requests in one write logged an error with a stack trace.

## Cause
Netty's `HttpObjectAggregator` answered oversized and odd requests by itself, so `Exchange` never closed the connection and the replies queued without a bound. A decoder's complaint was taken for a bug of Troupe's.

## Fix
No request has a body, so the aggregator is gone. The first request gets the only reply, and the connection then closes. A `DecoderException` is logged at debug level.

## Test
`StrangerWhoReadsNothingTest`, two tests. `bin/verify flood` now has strangers who send and never read, on all three ports. With the aggregator put back, it fails: they held 100 MB.

## What failed on the way
The first two forms of that flood missed the bug. The crowd of half requests pushes other strangers out too soon, so the deaf ones now come first. And it takes about 250 MB of requests, not 64, for the replies to fill a socket.

## Cost
A request with a large body is answered like any other, and no longer with 413.
