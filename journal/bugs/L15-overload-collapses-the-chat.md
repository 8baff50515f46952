# L15. Above its capacity the chat collapses

**Found by** runs at full size, at `54a85b3e`.

**How it showed.** Offered 1.1 million messages a node a second, the chat passed 500,000 at a p99 of 14 s. A surge of 5 s took 31 s to get over, and a cold start could set it off.

**Cause.** A post was refused only in its session's turn, so a refusal was late and cost a cold turn. Clients tried again at once for 10 s, and all that waited was promoted by the collector.

**Fix.** [A door](../refusing-at-the-door.md), the same rule for each busy topic, and `retry_after_ms`.

**Test.** `AdmissionWindowTest`, `BusyTopicTest`, `DoorTest`, `ImpatientClientTest`, and the workload `shapes/overload`.

**Cost.** A probe every 20 ms at most, and a lock for each post. A node whose every peer is silent refuses posts until those streams end.
