# D56. A framework that closes the node on SIGTERM cuts its drain short

**Found by** trying ordinary deployments on real nodes, at `54a85b3e`.

**How it showed.** With a `Node` as a Spring bean, 200 of 200 subscribers got a gap at a SIGTERM, and none without Spring.

**Cause.** The JVM runs shutdown hooks at once. Spring's closed the node while the node's own was draining it.

**Fix.** `close` waits until each drain has ended or is a minute old. While the JVM exits it leaves the stop to the node's own hook, which may not have begun yet.

**Test.** `ClosingDuringADrainTest`.

**Cost, and options that lost.** A close during a drain that cannot end takes up to a minute longer. A switch for the node's hook lost, since the default would have stayed wrong.
