# W1880. A blocked log freezes the gateway, and nothing shows it

**Found by** a case that was modelled on reports about similar systems, on three real nodes. With the log's pipe full, one expired token froze the gateway. `/live` gave 200, and `status` said that all was well.

**Cause.** Whoever logged wrote to the console itself. And nothing watched an application's event loops.

**Fix.** `serve` puts a `Spool` in front of both standard streams, which covers libraries and hooks too. The loops of `newEventLoops` are timed like the node's own queues.

**Not done.** A facade over SLF4J would protect every application with any appender. It would lose the thread's name and the simulator's order of lines, and cover none of Netty's or MicroRaft's. So an application calls `StandardStreams.neverBlock()`. Without that, a node whose own thread is stuck for 15 seconds still stops.

**Tests.** `SpoolTest`, `EndpointTest#aNodeWhoseApplicationsEventLoopIsFrozenIsNeitherLiveNorWell`.
