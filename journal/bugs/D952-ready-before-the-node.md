# D952. An application is ready before its node

**Found by** a model's test of connectors on real nodes.

**How it showed.** With `troupe.await-ready=false`, `/actuator/health/readiness` was `UP` on a node that had joined no cluster.

**Cause.** Only the blocking runner held readiness back.

**Fix.** The starter's `ApplicationAvailability` refuses traffic while the node is not ready.

**Test.** `StarterTest#anApplicationThatDoesNotAwaitItsNodeIsNotReadyBeforeIt`.

**Cost.** None.
