package dev.troupe.log.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.time.LogTiming;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FullCoresTest {
  private Duration wait = Duration.ZERO;
  private boolean isRecovering;
  private int seats = FullCores.FEW_SEATS;
  private long now;
  private final FullCores areFull =
      new FullCores(() -> wait, () -> isRecovering, () -> seats, () -> now);

  @Test
  void aFewSeatsGiveWayOnlyWhileLiveWorkWaits() {
    wait = LogTiming.FULL_CORES;
    assertThat(areFull.getAsBoolean()).isTrue();

    wait = Duration.ZERO;
    assertThat(areFull.getAsBoolean()).isFalse();
  }

  @Test
  void manyAlsoThroughALull() {
    seats++;
    assertThat(areFull.getAsBoolean()).isFalse();
    isRecovering = true;
    assertThat(areFull.getAsBoolean()).isTrue();

    isRecovering = false;
    now += FullCores.LULL.toNanos() - 1;
    assertThat(areFull.getAsBoolean()).isTrue();
    now++;
    assertThat(areFull.getAsBoolean()).isFalse();
  }
}
