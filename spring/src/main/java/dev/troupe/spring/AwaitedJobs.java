package dev.troupe.spring;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.context.ApplicationContext;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;

/**
 * With Boot's {@code await-termination}, an executor waits for its jobs only as it is destroyed.
 * They may need the node, which closes before that.
 */
record AwaitedJobs(ApplicationContext context) {
  private static final long BETWEEN_LOOKS = Duration.ofMillis(20).toNanos();

  /** Waits for as long as the executors would, and leaves them open for the processes' stops. */
  void await() {
    await(
        "execution",
        ThreadPoolTaskExecutor.class,
        it -> it.getActiveCount() + it.getQueueSize() > 0);
    await("scheduling", ThreadPoolTaskScheduler.class, it -> it.getActiveCount() > 0);
  }

  private <E> void await(String use, Class<E> type, Predicate<E> isBusy) {
    Duration period =
        Binder.get(context.getEnvironment())
            .bind("spring.task." + use + ".shutdown.await-termination-period", Duration.class)
            .orElseGet(() -> Duration.ZERO);
    if (period.isZero()) {
      return;
    }
    var executors = context.getBeansOfType(type, false, false).values();
    long began = System.nanoTime();
    while (System.nanoTime() - began < period.toNanos() && executors.stream().anyMatch(isBusy)) {
      LockSupport.parkNanos(BETWEEN_LOOKS);
    }
  }
}
