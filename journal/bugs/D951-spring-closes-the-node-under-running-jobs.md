# D951. Spring closes the node under running jobs

**Found by** a model's test of connectors on real nodes. The fix of [D759](D759-spring-stops-beans-before-the-node.md) caused it.

**How it showed.** After SIGTERM, the calls of running `@Async` and `@Scheduled` methods failed with `SHUTDOWN`.

**Cause.** The node closed in a phase before that of Spring's executors, which wait for their jobs as they stop.

**Fix.** It closes in phase 1: after the executors, and before the pools of connections. An attempt to break that found that with Boot's `await-termination` the executors wait only as they are destroyed. So the node waits for their jobs itself, for Boot's period.

**Test.** `StarterTest#aJobThatIsRunningKeepsTheNode`.

**Cost.** None known. The executors refuse new tasks from the context's close on, as before.
