package dev.troupe.process.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf("dev.troupe.process.schedule.Libc#isAtHand")
class KeptCarriersTest {
  private final KeptCarriers kept = new KeptCarriers(2);

  @BeforeEach
  void link() {
    KeptCarriers.link();
  }

  @AfterEach
  void releaseAll() {
    kept.forbid();
  }

  @Test
  void noneIsKeptBeforeACalmOrAfterTrouble() {
    assertThat(kept.await(0, () -> false)).isFalse();

    lookInCalm();
    await().until(() -> kept.await(0, () -> false));

    kept.onLook(false);
    kept.onLook(true);
    assertThat(kept.await(0, () -> false)).isFalse();
  }

  @Test
  void troubleEndsEveryWait() throws InterruptedException {
    lookInCalm();
    Thread sleeper =
        Thread.ofPlatform()
            .start(
                () -> {
                  while (!kept.await(1, () -> true)) {}
                });
    await().until(() -> kept.count() == 1);

    kept.onLook(false);

    assertThat(sleeper.join(Duration.ofSeconds(30))).isTrue();
  }

  @Test
  void aBusySchedulerLosesNoWakeUpAndAnIdleOneKeepsNoCarrier() throws InterruptedException {
    var done = new Semaphore(0);
    try (var scheduler = new Scheduler("test", 2)) {
      for (int timesKept = 0; timesKept < 1000; timesKept += scheduler.kept.count()) {
        scheduler.submit(_ -> done.release());
        assertThat(done.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
      }

      await().until(() -> scheduler.kept.count() == 0 && scheduler.workerAt(0).isParked());
    }
  }

  private void lookInCalm() {
    for (int look = 0; look < 100; look++) {
      kept.onLook(true);
    }
  }
}
