# D1063. In Spring, the node does not wait for the jobs of a bare `ExecutorService`

**Open. Found by** a model's search for other forms of [D1062](D1062-spring-closes-the-node-under-awaited-jobs.md).

**How it shows.** A bean is `Executors.newVirtualThreadPerTaskExecutor()`. Spring destroys it with `close`, which waits for its jobs, but the node has closed by then.

**Cause.** Such an executor shows its jobs only to one who shuts it down.

**Considered, not built.** Closing it before the node takes it from every `onStop`, and hangs for ever on a job that runs until the node ends. Wrapping the bean to count its jobs has no limit to wait by either.

**Test.** `StarterTest#aJobOfTheJdksOwnExecutorKeepsTheNode`, which is marked as a known bug.
