# D1. One connection without a token fills a node's heap through the admin port

## How it showed
A client that sent requests and read no reply held 52 to 220 MiB of heap within 7 s. Three hundred requests in one write logged an error with a stack trace.

## Cause
Netty's `HttpObjectAggregator` answered oversized and odd requests by itself, so `Exchange` never closed the connection and the replies queued without a bound. A decoder's complaint was taken for a bug of Troupe's.

## Fix
No request has a body, so the aggregator is gone. The first request gets the only reply, and the connection then closes. A `DecoderException` is logged at debug level.

## Test
`StrangerWhoReadsNothingTest`, two tests.

## What failed on the way
Nothing.

## Cost
A request with a large body is answered like any other, and no longer with 413.
