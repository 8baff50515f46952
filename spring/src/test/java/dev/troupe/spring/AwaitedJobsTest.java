package dev.troupe.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.support.DefaultSingletonBeanRegistry;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.scheduling.concurrent.SimpleAsyncTaskScheduler;

class AwaitedJobsTest {
  /** D1139. */
  @Test
  void theLastJobThatAPeriodicOneHandsOverGetsTheWholeLimit() {
    var beans = new DefaultSingletonBeanRegistry();
    var last = new CompletableFuture<Boolean>();
    try (var executor = new SimpleAsyncTaskExecutor()) {
      executor.setTaskTerminationTimeout(3000);
      beans.registerSingleton("executor", executor);
      begin(executor, last::join);

      AwaitedJobs.awaitAllIn(beans, () -> endsAJob(last));

      assertThat(last).isDone();
    }
  }

  /** D1165. */
  @Test
  void soDoesOneThatALongRunHandsOverAtItsEnd() {
    var beans = new DefaultSingletonBeanRegistry();
    var last = new CompletableFuture<Boolean>();
    try (var executor = new SimpleAsyncTaskExecutor();
        var scheduler = new SimpleAsyncTaskScheduler()) {
      executor.setTaskTerminationTimeout(3000);
      scheduler.setTaskTerminationTimeout(60_000);
      beans.registerSingleton("executor", executor);
      beans.registerSingleton("scheduler", scheduler);
      begin(
          scheduler,
          () -> {
            new CompletableFuture<>().completeOnTimeout(true, 4, TimeUnit.SECONDS).join();
            begin(executor, last::join);
            var _ = endsAJob(last);
          });

      AwaitedJobs.awaitAllIn(beans, () -> true);

      assertThat(last).isDone();
    }
  }

  /** Spring counts a job only once its thread runs. */
  private static void begin(Executor executor, Runnable job) {
    var hasBegun = new CompletableFuture<Boolean>();
    executor.execute(
        () -> {
          hasBegun.complete(true);
          job.run();
        });
    hasBegun.join();
  }

  private static boolean endsAJob(CompletableFuture<Boolean> last) {
    return !last.completeOnTimeout(true, 200, TimeUnit.MILLISECONDS).isDone();
  }
}
