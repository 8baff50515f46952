# T1281. No check sees the store fall behind

**Found by** [thirty machines](../slowness-makes-no-work.md), whose rooms refused almost nothing while commits took seconds.

**Cause.** The limits on durable requests were 1 MiB for a topic and a 32nd of the heap for a node, which is minutes of a chat's posts. The door timed only the workers and the network. The bound on open requests was met behind the door, and its refusals asked for a retry after 20 ms.

**Fix.** `OwnerAdmission` keeps in flight what the node stores in half a second, once commits are late. The door closes before the open requests reach their bound.

**Test.** `SlowStoreTest`. With no limit, 29,610 of 36,000 requests ended unconfirmed, and none was answered 4 s after the surge. Also `OwnerAdmissionTest`, and `DoorTest#itShutsBeforeTheOpenRequestsReachTheirBound`.

**Cost.** A lock for each stored request. Where every commit takes over 0.6 s for another reason than load, a node keeps only 64 KiB in flight.
