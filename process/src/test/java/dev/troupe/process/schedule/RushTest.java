package dev.troupe.process.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RushTest {
  private final Rush rush = new Rush(0);
  private long now;
  private long tasks;

  /** R2123. */
  @Test
  void aCrowdThatIsServedAsItComesIsOneForSixSecondsAndAgainAfterACalm() {
    assertThat(after(10_000, 6)).isFalse();
    assertThat(after(100, 100)).isTrue();
    assertThat(after(800, 0)).as("a lull").isTrue();
    assertThat(after(4800, 100)).isTrue();
    assertThat(after(500, 100)).isFalse();

    assertThat(after(1500, 6)).isFalse();
    assertThat(after(100, 100)).isTrue();
    assertThat(after(1200, 6)).isFalse();
  }

  private boolean after(int millis, int tasksAMilli) {
    boolean isOn = false;
    for (int i = 0; i < millis; i++) {
      now += 1_000_000;
      tasks += tasksAMilli;
      isOn = rush.onLook(now, tasks, false);
    }
    return isOn;
  }
}
