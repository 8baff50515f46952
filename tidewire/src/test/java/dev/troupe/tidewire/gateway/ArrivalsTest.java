package dev.troupe.tidewire.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** W691. */
class ArrivalsTest {
  private long now;
  private final Arrivals arrivals = new Arrivals(() -> now);

  @Test
  void whatIsReadJustAfterAPauseMayBeAsOldAsThat() {
    tick(3);
    long pausedAt = now;
    now += Duration.ofSeconds(2).toNanos();

    assertThat(arrivals.earliest()).isEqualTo(pausedAt - Arrivals.BETWEEN_TICKS.toNanos());
    tick(Callers.PLACES / 16);
    assertThat(arrivals.earliest()).isEqualTo(pausedAt);
    tick(20);
    assertThat(arrivals.earliest()).isEqualTo(now - Arrivals.BETWEEN_TICKS.toNanos());
  }

  private void tick(int times) {
    for (int i = 0; i < times; i++) {
      now += Arrivals.BETWEEN_TICKS.toNanos();
      arrivals.tick();
    }
  }
}
