package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.time.ManualClock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BurialsTest {
  private static final int CROWD = 20_000;

  private final ManualClock clock = new ManualClock();
  private final Engine engine = Engine.start(EngineSettings.named("test").withWorkers(1), clock);
  private final AtomicInteger unburied = new AtomicInteger();
  private final AtomicLong wentAhead = new AtomicLong();
  private volatile boolean over;

  @AfterEach
  void close() {
    over = true;
    await().atMost(Duration.ofMinutes(1)).until(engine.scheduler::isQuiet);
    engine.close();
    assertThat(unburied).as("each is buried once").hasValue(0);
  }

  @Test
  void liveTrafficGoesAheadOfACrowdWhichIsStillBuried() {
    keepBusy();

    assertThat(liveTasksUntilBuried(Duration.ZERO)).isGreaterThan(10L * CROWD);
  }

  @Test
  void afterHalfASecondEachCrowdStopsGivingWay() {
    keepBusy();

    assertThat(liveTasksUntilBuried(Duration.ofMillis(500))).isLessThan(10L * CROWD);
    assertThat(liveTasksUntilBuried(Duration.ofMillis(500))).isLessThan(10L * CROWD);
  }

  /** A crowd dies and time passes. Counts the live tasks that ran while a burial was waiting. */
  private long liveTasksUntilBuried(Duration passing) {
    for (int i = 0; i < CROWD; i++) {
      unburied.incrementAndGet();
      engine.burials.add(unburied::decrementAndGet);
    }
    clock.advance(passing, () -> {});
    long before = passing.isZero() ? 0 : wentAhead.get();
    await().atMost(Duration.ofMinutes(1)).until(() -> unburied.get() == 0);
    return wentAhead.get() - before;
  }

  private void keepBusy() {
    if (unburied.get() > 0) {
      wentAhead.incrementAndGet();
    }
    if (!over) {
      engine.execute(this::keepBusy);
    }
  }
}
