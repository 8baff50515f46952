package dev.troupe.log.holder;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SeatWindowTest {
  private static final long MILLI = 1_000_000;

  private final SeatWindow window = new SeatWindow(0);
  private long now;

  @Test
  void aSlowSeatHasTheLeast() {
    answer(5_000, 1_000);

    assertThat(window.bytes(3, now)).isEqualTo(SeatWindow.LEAST_BYTES);
  }

  @Test
  void aQuickOneHasWhatItAnswersInAPeriodUpToItsShareOfAll() {
    answer(50_000, 1_000);

    assertThat(window.bytes(3, now)).isEqualTo(5_000_000);
    assertThat(window.bytes(12, now)).isEqualTo(SeatWindow.MOST_BYTES_OF_ALL / 12);
    assertThat(window.bytes(30, now)).isEqualTo(SeatWindow.LEAST_BYTES);
  }

  @Test
  void oneThatHasFallenSilentHasTheLeastAgain() {
    answer(50_000, 1_000);
    now += 200 * MILLI;

    assertThat(window.bytes(3, now)).isEqualTo(SeatWindow.LEAST_BYTES);
    answer(50_000, 1);
    assertThat(window.bytes(3, now)).isEqualTo(SeatWindow.LEAST_BYTES);
  }

  private void answer(int bytesAMilli, int millis) {
    for (int i = 0; i < millis; i++) {
      now += MILLI;
      window.onAnswered(bytesAMilli, now);
    }
  }
}
