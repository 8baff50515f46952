# D1063. In Spring, the node does not wait for three kinds of jobs

**Open. Found by** a model's search for other forms of [D1062](D1062-spring-closes-the-node-under-awaited-jobs.md), and an attempt to break its fix on real nodes.

## Jobs of a bare `ExecutorService`

**How it shows.** A bean is `Executors.newVirtualThreadPerTaskExecutor()`. Spring destroys it with `close`, which waits for its jobs, but the node has closed by then.

**Cause.** Such an executor shows its jobs only to one who shuts it down.

**Considered, not built.** Closing it before the node takes it from every `onStop`, and hangs for ever on a job that runs until the node ends. Wrapping the bean to count its jobs has no limit to wait by either.

**Test.** `StarterTest#aJobOfTheJdksOwnExecutorKeepsTheNode`, which is marked as a known bug.

## Periodic jobs of a scheduler that waits for its jobs

**How it shows.** With platform threads and `spring.task.scheduling.shutdown.await-termination`, the call of a `@Scheduled` method fails with `SHUTDOWN` after SIGTERM. With a fixed delay, the node closes between two runs. With a fixed rate that leaves no pause, it waits for the whole limit, and closes under the last run. Without that setting no job failed.

**Cause.** Such a scheduler begins new runs until it is destroyed, which is after the node has closed.

**Fixed for `@Scheduled` methods.** The node waits for the executors, cancels the scheduled methods of the beans that depend on it, and then waits for the schedulers. A run that has begun ends first. A first fix missed beans behind a proxy, which the real nodes showed.

**Cost.** A scheduler's limit now begins after the wait for the executors. A stop hook, or a job on a scheduler, can no longer wait for a later run of such a method.

**What is open.** Periodic jobs that are given to the scheduler directly, or whose bean gets the node without depending on it, still run. Nothing shows whether they use the node, and cancelling all would also end those that stop hooks rely on.

**Test.** `StarterTest#onlyTheScheduledMethodsOfBeansThatUseTheNodeEndBeforeIt` was seen to fail without the fix. On real nodes, the case `spring/spring-periodic-job-loses-node` now passes. `#aSchedulerThatWaitsForItsJobsRunsNoPeriodicOneWithoutTheNode` is marked, and shows what is open.

## Jobs of a pool that has only `setAwaitTerminationSeconds`

**How it shows.** A job ignores interrupts, and outlasts Spring's 30 seconds for a phase. Spring waits for it, but its call fails with `SHUTDOWN`. With `setWaitForTasksToCompleteOnShutdown(true)` it succeeds.

**Cause.** `AwaitedJobs` waits only for a pool that has this flag.

**Considered, not built.** Without the flag, Spring interrupts the jobs before it waits. A node that simply waited would spend the whole limit on a job that runs until it is interrupted.

**Tried, and undone.** The node ended such a pool itself before it closed, if the pool had already stopped taking jobs. But a `ThreadPoolTaskExecutor` takes jobs until it is destroyed, unless it has `strictEarlyShutdown`, so the test still failed. To end it regardless takes it from every `onStop`. And the JDK interrupts a pool's jobs only by shutting it down.

**Test.** `StarterTest#aJobThatItsPoolInterruptsInVainAndThenWaitsForKeepsTheNode`, which is marked too. On real nodes it is the case `spring/spring-limit-alone-loses-node`.
