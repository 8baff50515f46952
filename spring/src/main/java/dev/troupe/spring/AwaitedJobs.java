package dev.troupe.spring;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.RunnableScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.beans.BeansException;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.SingletonBeanRegistry;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.scheduling.TaskScheduler;
import org.springframework.scheduling.concurrent.ExecutorConfigurationSupport;

/**
 * The jobs that one of Spring's executors waits for only as it is destroyed. They may need the
 * node, which closes before that. The executor cannot be destroyed early, since processes may use
 * it until their last {@code onStop}. So the node waits in its place, by the executor's own limit.
 */
record AwaitedJobs(long began, long limitMillis, BooleanSupplier areLeft) {
  private static final long BETWEEN_LOOKS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final AwaitedJobs NONE = new AwaitedJobs(0, () -> false);

  private AwaitedJobs(long limitMillis, BooleanSupplier areLeft) {
    this(System.nanoTime(), limitMillis, areLeft);
  }

  /**
   * {@code endPeriodicJobs} runs after the executors' jobs, which may rely on periodic ones, and
   * before the wait for the schedulers, which would go on beginning new runs. If it returns that it
   * has ended any, the executors' limits then begin anew, since those may have handed them jobs
   * until then.
   */
  static void awaitAllIn(SingletonBeanRegistry beans, BooleanSupplier endPeriodicJobs) {
    Predicate<Object> isExecutor = bean -> !(bean instanceof TaskScheduler);
    var all = new ArrayList<>(in(beans, isExecutor));
    await(all);
    boolean hasEndedAny = endPeriodicJobs.getAsBoolean();
    all.addAll(in(beans, TaskScheduler.class::isInstance));
    await(all);
    if (hasEndedAny) {
      await(in(beans, isExecutor));
    }
  }

  private static List<AwaitedJobs> in(SingletonBeanRegistry beans, Predicate<Object> isWanted) {
    return Arrays.stream(beans.getSingletonNames())
        .map(beans::getSingleton)
        .filter(Objects::nonNull)
        .filter(isWanted)
        .map(AwaitedJobs::of)
        .toList();
  }

  private static void await(List<AwaitedJobs> all) {
    while (all.stream().anyMatch(AwaitedJobs::areStillAwaited)) {
      LockSupport.parkNanos(BETWEEN_LOOKS);
    }
  }

  private boolean areStillAwaited() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began) < limitMillis
        && areLeft.getAsBoolean();
  }

  /** Spring's executors and schedulers have this wait from one of two classes. */
  private static AwaitedJobs of(Object bean) {
    if (AopProxyUtils.getSingletonTarget(bean) instanceof Object target) {
      return of(target);
    }
    if (bean instanceof SimpleAsyncTaskExecutor
        && field(bean, "taskTerminationTimeout") instanceof Long limit
        && field(bean, "activeThreads") instanceof Collection<?> threads) {
      return new AwaitedJobs(limit, () -> !threads.isEmpty());
    }
    if (bean instanceof ExecutorConfigurationSupport
        && field(bean, "awaitTerminationMillis") instanceof Long limit
        && Boolean.TRUE.equals(field(bean, "waitForTasksToCompleteOnShutdown"))
        && field(bean, "executor") instanceof ThreadPoolExecutor pool) {
      BooleanSupplier areQueued = queuedIn(pool, limit);
      return new AwaitedJobs(limit, () -> areQueued.getAsBoolean() || pool.getActiveCount() > 0);
    }
    return NONE;
  }

  /** A scheduler that is shut down still runs the single jobs that it has by then. */
  private static BooleanSupplier queuedIn(ThreadPoolExecutor pool, long limitMillis) {
    if (!(pool instanceof ScheduledThreadPoolExecutor scheduler)) {
      return () -> !pool.getQueue().isEmpty();
    }
    long latest = scheduler.getExecuteExistingDelayedTasksAfterShutdownPolicy() ? limitMillis : 0;
    var due =
        pool.getQueue().stream()
            .map(job -> (RunnableScheduledFuture<?>) job)
            .filter(job -> !job.isPeriodic() && job.getDelay(TimeUnit.MILLISECONDS) <= latest)
            .toList();
    return () -> due.stream().anyMatch(job -> !job.isDone());
  }

  /** These settings have no getters. */
  private static @Nullable Object field(Object executor, String name) {
    try {
      return new DirectFieldAccessor(executor).getPropertyValue(name);
    } catch (BeansException unknown) {
      LoggerFactory.getLogger(AwaitedJobs.class)
          .warn(
              "With this version of Spring, the node cannot wait for an executor's jobs", unknown);
      return null;
    }
  }
}
