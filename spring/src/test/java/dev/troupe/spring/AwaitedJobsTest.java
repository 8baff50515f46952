package dev.troupe.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.support.DefaultSingletonBeanRegistry;
import org.springframework.core.task.SimpleAsyncTaskExecutor;

class AwaitedJobsTest {
  /** D1139. */
  @Test
  void theLastJobThatAPeriodicOneHandsOverGetsTheWholeLimit() {
    var beans = new DefaultSingletonBeanRegistry();
    var last = new CompletableFuture<Boolean>();
    try (var executor = new SimpleAsyncTaskExecutor()) {
      executor.setTaskTerminationTimeout(3000);
      beans.registerSingleton("executor", executor);
      executor.execute(last::join);

      AwaitedJobs.awaitAllIn(beans, () -> endsAJob(last));

      assertThat(last).isDone();
    }
  }

  private static boolean endsAJob(CompletableFuture<Boolean> last) {
    return !last.completeOnTimeout(true, 200, TimeUnit.MILLISECONDS).isDone();
  }
}
