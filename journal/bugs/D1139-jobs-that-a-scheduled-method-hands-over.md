# D1139. Jobs that a `@Scheduled` method hands to an executor lose the node

**Found by** a model's attempt to break the fix of [D1063](D1063-the-node-does-not-wait-for-a-jdk-executor.md) on real nodes.

**How it showed.** A method was `@Async` and `@Scheduled`, and its jobs overlapped. After SIGTERM new ones began for the executor's whole limit, and the node closed under the last, in 3 of 3 runs.

**Cause.** The limit was spent before the method was cancelled.

**Fix.** If a method was cancelled, the executors' limits begin anew. To cancel first lost, since a job may wait for a periodic run.

**Test.** `AwaitedJobsTest` failed without the fix. Its first form could also fail by chance, since Spring counts a job only once its thread runs; it now waits for that. On real nodes, the case `spring/spring-async-scheduled-loses-node`.

**Cost.** A stop can take twice an executor's limit.
