package dev.troupe.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A protocol's thread whose naps would last an hour. */
class NapTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final CompletableFuture<Boolean> ran = new CompletableFuture<>();
  private final ProtocolThread thread = new ProtocolThread("napping", ran::completeExceptionally);

  @AfterEach
  void stop() throws InterruptedException {
    thread.stop();
    assertThat(thread.awaitStopped(PATIENCE)).isTrue();
  }

  @Test
  void aStepWaitsForItsEndAndAHelpersResultEndsIt() throws InterruptedException {
    napAfter(() -> {});

    thread.execute(() -> ran.complete(true));
    Thread.sleep(100);
    assertThat(ran).isNotDone();

    thread.executeAtOnce(() -> {});
    assertThat(ran).succeedsWithin(PATIENCE);
  }

  @Test
  void soDoesATimer() throws InterruptedException {
    napAfter(() -> thread.schedule(Duration.ofMillis(50), () -> ran.complete(true)));

    assertThat(ran).succeedsWithin(PATIENCE);
  }

  private void napAfter(Runnable step) throws InterruptedException {
    var own = new CompletableFuture<Thread>();
    thread.napFor(Duration.ofHours(1)::toNanos);
    thread.execute(step);
    thread.execute(() -> own.complete(Thread.currentThread()));
    thread.start();
    while (own.join().getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
  }
}
