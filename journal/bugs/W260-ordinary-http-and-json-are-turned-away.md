# W260. Ordinary HTTP and JSON are turned away

**Found by** trying ordinary deployments on real nodes, at `54a85b3e`.

**How it showed.** 8.3 KB of cookies got "That is not HTTP". A legal post of 2,800 Cyrillic letters, escaped as Python does, closed the connection.
WebSocket version 14 and a key of the wrong length were accepted, and an absolute target got 404.

**Cause.** The limits of HTTP were Netty's defaults, and its handshaker for version 13 leaves the check of the version to its caller. The limit on a message was derived from UTF-8, not from JSON.

**Fix.** `HttpRequests` sets the limits and names the one that was passed. A message may have 64 KiB, which holds the longest post with everything but ASCII escaped.

**Test.** `OrdinaryRequestsTest`. `ProtocolTest` now passes the new limit in its oversized message.

**Cost, and options that lost.** The 2,000 connections that may be signing in can hold 128 MiB of input, where they held 32. The number of headers is limited too, since 64 KiB of
the shortest would take about 2 MB of heap. Answering an oversized message with an `error` lost: its `id` is not known without reading it.
