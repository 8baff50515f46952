# D1062. Spring closes the node under jobs that it waits for

**Found by** a model's attempt to break the fix of [D951](D951-spring-closes-the-node-under-running-jobs.md) on real nodes.

**How it showed.** After SIGTERM, the call of a running `@Async` method failed with `SHUTDOWN`: with `await-termination` on virtual threads, and on an application's own `ThreadPoolTaskExecutor` that waits for its tasks.

**Cause.** The node knew only pools of threads, and took the time to wait from Boot's properties.

**Fix.** Spring's executors and schedulers have their last wait from one of two classes. `AwaitedJobs` reads each such bean's own limit and jobs, including a scheduler's delayed ones.

Two other orders were ruled out by reading. Closing the node after the executors are destroyed brings back [D759](D759-spring-stops-beans-before-the-node.md), since every bean is stopped before any is destroyed. Destroying the executors early takes them from processes that still run, and from `onStop`.

**Test.** `StarterTest#aJobThatIsRunningKeepsTheNode` and `#aDelayedJobThatItsSchedulerWaitsForKeepsTheNode`. On real nodes they are the cases `spring/spring-virtual-job-loses-node` and `spring-own-executor-loses-node`.

**Cost.** The settings have no getters, so five private fields of Spring's are read. If a later Spring renames one, the node logs a warning and does not wait.
