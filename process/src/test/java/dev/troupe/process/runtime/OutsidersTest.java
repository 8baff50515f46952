package dev.troupe.process.runtime;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class OutsidersTest {
  @Test
  void anApplicationsThreadIsOneWhateverItIsCalled() {
    assertThat(isOutsider(task -> Thread.ofPlatform().name("troupe-app").start(task))).isTrue();
  }

  @Test
  void workersAndTheClocksThreadAreNone() {
    try (Engine engine = Engine.start(EngineSettings.named("test"))) {
      assertThat(isOutsider(engine)).isFalse();
      assertThat(isOutsider(task -> engine.clock().after(1, task))).isFalse();
    }
  }

  private static boolean isOutsider(Executor thread) {
    var answer = supplyAsync(() -> Outsiders.current() != null, thread);
    assertThat(answer).succeedsWithin(Duration.ofMinutes(1));
    return answer.join();
  }
}
